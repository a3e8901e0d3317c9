# One replica counted as seven

- **Found by** a model that tested 0.5.0.
- **Symptom:** a replica listed each shard seven times in its status. `pool publish` then removed a lab although one honest copy of a saved write remained.
  With `is_forked` set, `status` stated that an honest owner had forked.
- **Cause:** the check of a removal, the confirmation of a fork and the median size counted entries.
- **Fix:** the [shared count](../usable-members.md) keeps one report per node and shard, and counts labs. That also covers several nodes of a lying owner.
- **Same kind:** a writer's repeated `full_learners` inflated a count. `status` dropped `forked_shard` once learners had replaced the replicas; their reports now count if evidence exists.
- **Cost:** none.
- **Tests:** `tests/regressions/copy_checks/test_repeated_status_entries.py`, `crates/jesper/src/commands/status/shard_reports/tests.rs`.
