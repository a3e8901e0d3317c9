# After an outage, a restoration deleted older keys

- **Found by:** a model acting as tester.
- **Symptom:** A fast client had advanced a shard's dates, and the pool was then down. `restore --before --delete` deleted keys from before the time.
- **Cause:** A missing attestation counted as proof that a version is newer, but attested ages omit downtime.
- **Fix:** An attestation only proves that a version is older. If the two dates of a version disagree about the time and no attestation
  settles it, the key keeps its state, and the command fails after restoring the other keys.
- **Cost:** A slow client's version looks the same, so it now needs `--version` too. `restore_before_a_time_tolerates_fast_and_slow_clients`
  expected its deletion, and now expects that failure and unchanged values.
- **Test:** `test_restore_after_outage_deletes_older_keys`.
