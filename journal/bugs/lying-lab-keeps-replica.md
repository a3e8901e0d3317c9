# A lab that failed its audits kept the replica

- **Found by** a model acting as tester: the replica moved 14 times within a lying lab of 20 nodes, and the move backoff then protected the liar.
- **Cause and fix:** as in [lab-outage-never-repaired](lab-outage-never-repaired.md). The lab loses the replica after its first three nodes have failed.
- **What remains,** by reading: a lab that keeps adding nodes or changing their weights can keep an unaudited node among its first three. Each move copies the whole shard again.
- **Test:** `test_lying_lab_keeps_replica`.
