# A restoration trusted a wrong date that no other date contradicted

- **Found by:** a model, by reading.
- **Symptom:** `restore --before` deleted an older key that a fast client had dated within 1 s after the time, and kept a slow client's newer write to an idle shard.
- **Cause:** The members were asked only in listed cases. They could never show that a version is newer, because attested ages omit downtime.
- **Fix:** They are asked about every version that is dated within 10 minutes of the time, and a date never decides against their answer. Each member also states
  whether it has run throughout the age, and four such members can show that a version is newer. A contradicted key keeps its state (exit code 1).
  One exception stays: a time that is exactly a version's inherited date in `history` undoes that version.
- **Cost:** One more field in the response `Age` of wire version 4. Status and age queries in more restorations. Undoing a fast client's
  version by its own date now needs `--version`.
- **Remaining:** A wrong date still decides after an outage, and within the precision of ages: 6 s plus 1/8 of the age for a slow clock, 4 s plus 1/16 for a fast one.
  Exact dates need the members' time in each commit, which is a new commit format.
- **Tests:** `test_restore_misdates_version_within_one_second`, `test_restore_keeps_slow_write_on_idle_shard`.
- **Later:** [A rule without heuristics](../restore-by-time.md) replaces this fix and the earlier ones.
