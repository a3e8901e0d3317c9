# `node ok-to-stop` counted full and isolated replicas

- **Found by** a model that tested 0.5.0.
- **Symptom:** with two full replicas of an idle shard, the check passed for a third, and the stop ended the shard's writes. `status` showed no `no_quorum`.
  It also passed beside a replica that `status` reported as cut off.
- **Cause:** it counted every replica with a current copy. A full or isolated one was noticed only once it lagged.
- **Fix:** the [shared count](../usable-members.md). Five members must remain that can vote, and the stop may not take the members that can sign receipts below five.
  The owner's node passes the same tests. `status` reports `no_quorum` if full and missing replicas together stop the writes.
- **Same kind, by reading:** the check ignored that leases need more than half of the directory nodes. It now requires them.
- **Cost:** it refuses in more states. It still cannot see a partition that no node has noticed, which takes about 20 s on an idle shard.
- **Tests:** `tests/regressions/copy_checks/test_ok_to_stop.py`, `crates/jesper/src/commands/status/shard_reports/tests.rs`.
