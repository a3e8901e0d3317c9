# A lagging replica without space copied and erased without end

- **Found by** a model acting as tester, by reading. It was then reproduced with a replica that had space for half of what it lacked.
- **Cause:** only a learner remembered a transfer that did not fit. An abort frees the pages, so a replica or a standby had space again and started the next one.
- **Fix:** all of them remember it. A replica still requests a first page every second, and stores it only if it has more space or the shard has shrunk. The estimate includes the space that new keys set aside.
- **Cost:** each of those requests makes the source send up to one window of pages.
- **Test:** `test_lagging_replica_repeats_copy`.
