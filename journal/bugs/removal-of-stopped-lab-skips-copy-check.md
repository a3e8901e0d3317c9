# The removal of a stopped lab skipped the copy check

- **Found by** a model acting as tester.
- **Symptom:** three stopped labs with intact disks were removed without `--force`, and a saved write was lost.
- **Cause:** the check covered only shards of which the departing lab reported a copy.
- **Fix:** it also covers each shard whose replica in that lab does not respond.
- **Cost:** the removal of a destroyed lab needs `--force` if fewer than three other replicas of one of its shards respond.
- **Later:** it also covers [former replicas](removal-ignores-silent-former-replica.md).
- **Test:** `test_removal_of_stopped_lab_skips_copy_check`.
