# A write with a failed condition waited for its whole timeout after a failover

- **Found by:** a model acting as tester.
- **Symptom:** With the writer paused, the S3 delete of an absent key and `put(if_absent=True)` of an existing one ended as
  outcome unknown.
- **Cause:** An unanswered attempt can still apply when the liveness of the key changes, so no conflict can be proved. Only
  `jesper rm` read the key first.
- **Fix:** The object layer reads the key before every put or delete with `Live` or `NotLive`. If the condition starts to fail
  only after that read and an attempt is lost, the outcome is still unknown.
- **Cost:** One more read for each such write.
- **Tests:** `test_conditional_write_stalls_after_failover`.
