# A partitioned writer saved a value under a revoked data key

- **Found by:** a model that tested 0.5.0.
- **Symptom:** After a confirmed `namespace revoke`, the revoked lab decrypted a later value.
- **Cause:** Any message of any lab kept the three answers of the membership check valid, so one neighbour hid the partition.
- **Fix:** Each replica's answer expires 5 s after its request, and the command outlasts that if it misses a node of the lab.
- **Cost:** See the [design](../confirmed-revocations.md).
- **Tests:** `tests/regressions/revocation/test_revocation_behind_partition.py`, `revoke_key_of_writer_with_one_neighbour` in the simulator.
