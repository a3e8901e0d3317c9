# `status` misjudged partitions

- **Found by** a model acting as tester.
- **Symptom:** with three replicas cut off, an idle shard refused writes and `status` did not name it. With two cut off, it reported `no_quorum` for a shard that saved writes.
- **Cause:** it judged nodes, not links. The second case came from the fix of `status-misses-no-quorum`: the two replicas' suspicions made the writer count as isolated.
- **Fix:** it counts the copies that each node of the owner reaches. A shard has a quorum if one reaches four, or its last writer three.
- **Failed attempt:** the first version assumed that an idle node of the owner, which probes nobody, reaches every replica (`test_status_misses_partition_in_large_lab`).
- **Cost:** none.
- **Test:** `test_status_misjudges_partition.py`; both cases failed before the fix.
