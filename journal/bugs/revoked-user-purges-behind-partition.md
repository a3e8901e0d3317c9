# A revoked user purged a value behind a partition

- **Found by:** a model that tested 0.5.0.
- **Symptom:** `user revoke` exited with 0 although the lab's node and three replicas were cut off. The user then read a later value, and purged an older one.
- **Cause:** The command needed only a quorum of labs, and the writer checked for revocations only before a private value.
- **Fix:** Every write needs a recent membership check, and the command succeeds only once all nodes of the lab hold the change or their checks have expired.
- **Cost:** See the [design](../confirmed-revocations.md).
- **Tests:** `tests/regressions/revocation/test_revocation_behind_partition.py`, `crates/jesper-sim/src/scenarios/revocations.rs`, `model/tests/membership_checks.rs`.
