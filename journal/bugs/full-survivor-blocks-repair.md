# A full replica blocks the repair after two lost disks (open)

- **Found by** a model acting as tester, also in 0.3.0. In a pool of six labs with one node each, one replica is full and behind, and two others restart with empty disks. The shard stays at two copies and refuses writes.
- **Cause (inferred, not traced):** the forced seal needs the receipts of all remaining replicas, and the full one cannot store the log.
- **Workaround:** raise the full node's disk limit, which ended the stall in the tester's one run. No fix was attempted.
- **Test:** `test_full_survivor_blocks_repair`, expected to fail.
