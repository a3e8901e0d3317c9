# `repair --force` succeeded and left its loss unaccepted

- **Found by:** a model that repeated the tests. `retired_replicas_that_restart_stop_serving_their_old_state` failed in 3 of about 440 runs on a loaded machine.
- **Symptom:** The command exited with 0, but reads of the repaired range still asked for `accept-loss`.
- **Cause:** The owner replies as soon as it has the forced seal. The command then listed the losses from the first four directory nodes that answered,
  which learn the seal by gossip. `evidence resume --force` shares that code. This follows from the code and from one failure's `status`.
- **Fix:** Both commands first read the range with a quorum, which follows the seal, as `accept-loss` does.
- **Cost:** One read per shard, and up to one timeout if the range has no quorum.
- **Test:** The one above, which shows the bug only rarely. Delaying each packet of the owner by 2 to 30 ms did not reproduce it in 25 runs. With the fix, the test passed 600 of 600 runs.
