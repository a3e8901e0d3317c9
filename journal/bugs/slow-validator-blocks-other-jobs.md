# Outputs that waited for a validator blocked other jobs' outputs

- **Found by:** a model acting as tester.
- **Symptom:** Three outputs in validation took 45 MB of a spool of 50 MB. Outputs of 300 kB from another job waited until a validator
  ended.
- **Cause:** The task of a fourth large output waited in the spool's FIFO semaphore without a timeout, and so reserved the free space. The
  fix for `scheduler-exceeds-disk-limit.md` added that wait.
- **Fix:** A task that has given up its output polls for space, and reserves it for at most a second each time.
- **Rejected:** Without the FIFO order, small outputs would starve a large one while it occupies a worker.
- **Cost:** Other jobs that keep the spool full can delay a polling task until they end. A large output still delays later ones until its
  stall timeout, which is 30 s or the duration of its run. Outputs in validation can still fill the whole spool.
- **Test:** `test_slow_validator_blocks_other_jobs`.
