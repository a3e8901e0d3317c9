# `repair --force` stopped at a shard that only lacked a quorum

- **Found by:** A model acting as tester, by reading.
- **Symptom:** The command failed at the first unavailable shard that it could not resume, and never reached a later one without a copy.
- **Cause:** It returned the first error of its loop.
- **Fix:** It tries every unavailable shard, and then reports the number of failures with the first error.
- **Cost:** One timeout per shard that lacks a quorum. The reads that find the unavailable shards run concurrently: in sequence, the repair of one lost group was unfinished after four minutes.
- **Tests:** `repair_continues_past_a_shard_that_only_lacks_a_quorum`.
