# The next checkpoint did not fit

- **Found by** a model acting as tester: after records with long keys had filled the replicas, no purge freed anything, and each replica retried a checkpoint every 3 s.
- **Cause:** the store left twice the size of the last checkpoint free, which is 0 before the first.
- **Fix:** it computes the next checkpoint's size from the current leaves, and uses the larger of the two.
- **Cost:** puts are refused that much earlier.
- **Tests:** `test_checkpoint_exceeds_free_space`, `tombstones_and_checkpoints_fit_in_the_file_system`.
