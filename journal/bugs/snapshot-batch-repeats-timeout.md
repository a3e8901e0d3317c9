# Reads from a snapshot waited for one timeout each

- **Found by:** a model acting as tester.
- **Symptom:** A batch of 60 reads took 60 timeouts to fail.
- **Cause:** The callers queued for one mutex, and each repeated the read.
- **Fix:** Waiting calls share a refusal. That also covers an open snapshot, whose existence is confirmed before any block is
  read.
- **Cost:** None.
- **Tests:** `test_snapshot_batch_repeats_timeout`.
