# A removal discarded the last copy on a stopped former replica

- **Found by** a model that tested 0.5.0.
- **Symptom:** a replica stopped and was replaced, and the five current replicas lost their disks. Its lab was removed without `--force`, and the value could not be recovered.
- **Cause:** a silent node mattered only to shards whose current descriptor named it.
- **Fix:** a silent node may hold any shard, so its lab's removal and its own retirement need three current copies of every other lab's shard.
  The lineage would have covered former replicas, but it names no learner.
- **Same kind, by reading:** for a silent node the required counter was only the shard's base, so two replicas that had missed a write counted as copies. It is now
  the saved counter that the others report. A copy with only an uncertified commit was ignored, and so was a parent's copy beside one of its children.
- **Cost:** such a removal or retirement asks all replicas of the pool, and needs `--force` while any shard has fewer than three copies. A refusal takes 2 s longer, because the check is repeated.
- **Tests:** `test_removal_ignores_silent_former_replica`, `crates/jesper/src/commands/node_drain/copies/tests.rs`.
