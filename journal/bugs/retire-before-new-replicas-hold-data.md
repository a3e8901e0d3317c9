# A node was retired while it held the only copies of saved writes

- **Found by:** A model acting as tester.
- **Symptom:** Five labs replaced their nodes at once, and the new ones lost power before the seal. `node drain --wait` and `node
  retire` succeeded, and the last saved writes were lost.
- **Cause:** Both commands checked only that no descriptor named the node. Only the old replicas certify a move.
- **Fix:** A shard needs every copy that the node reports, as a former replica or a learner, until four replicas report that
  state. For a node that does not answer, the lineage decides. A node's status reports a copy only once its base is durable.
  Copies match by key range, which also covers an outdated listing, and an active node with any copy is refused, because it can be
  about to become a replica.
- **Rejected:** Five reports would let one lab block every drain, and three could include a liar.
- **Cost:** A drain waits while two new replicas of a shard are down. Each check asks those replicas for their status.
- **Tests:** `test_retire_before_new_replicas_hold_data`,
  `crates/jesper/src/commands/node_drain/copies/tests.rs`.
