# Four retired replicas renewed each other's leases

- **Found by** a model that tested 0.5.0.
- **Symptom:** four of six one-node labs were cut off, and retired with `--force` while they ran. Six lease periods later, a client that reached only them read a replaced value as current.
- **Cause:** a lease counts the directory nodes in the node's own list, which still had the four. The forced seal counted the list without them.
- **Mitigation:** `node retire`, `lab publish` and `pool publish` refuse such a retirement, unless `--without-quorum` states that the node is switched off.
- **Open:** a false statement still causes the stale read. [No complete fix exists](../retirement-quorum.md), and that entry lists the other remaining cases.
- **Cost:** the recovery from the loss of most labs needs the new flag. A retirement of a directory node asks the directory nodes for their status.
- **Tests:** `tests/regressions/copy_checks/test_retired_replicas_renew_leases.py` (the false statement is `xfail`), the scenarios `retire_isolated_half` and `refuse_retirement_of_isolated_majority`, `model/tests/retirements.rs`.
