# One fast client made a restoration delete older keys

- **Found by:** A model acting as tester.
- **Symptom:** `restore --before --delete` deleted 50 keys that a correct client had saved before that time.
- **Cause:** It selected by `modified_at`, which follows the fastest clock that has recently written to the shard.
- **Fix:** It selects by the author's request id. Where that date may be fast, or `modified_at` contradicts it, the members' attested ages
  decide, measured from the median of three replicas' clocks. Ages are exact only to a fraction, so a wrong author's own versions can still
  be misdated within 1/16 of the age plus 3 s, and a slow author's on an otherwise idle shard. `history` still shows `modified_at`.
- **Cost:** Five status requests per restoration and up to two age queries per shard, only if a version is dated within 10 minutes after
  the time or has contradicting dates.
- **Rejected:** The request id alone leaves a slow client's mistake in place. An age from the local clock fails if the restoring client is
  the wrong one. Another `modified_at` would change how stored commits replay.
- **Tests:** `test_restore_before_one_fast_client`, `restore_before_a_time_tolerates_fast_and_slow_clients`.
