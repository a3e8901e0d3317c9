# Removals in sequence discarded every copy of a shard

- **Found by** a model acting as tester.
- **Symptom:** the removal of five labs from a healthy pool emptied a remaining lab's range, without a fault or `--force`.
- **Cause:** a removal checked only that six labs remain. Only `node retire` checked the copies.
- **Fix:** the last signature and `pool publish` refuse a lab that reports a copy of a shard for which fewer than three other replicas do. `pool publish --force` overrides the check, so lying reports cannot block a removal.
- **Failed attempt:** the first version counted replicas that lacked saved writes (`test_lab_removal_counts_lagging_copies`). A copy now needs the departing one's counter.
- **Cost:** a removal lists all shards and queries their replicas.
- **Test:** `test_lab_removals_destroy_last_copies`.
