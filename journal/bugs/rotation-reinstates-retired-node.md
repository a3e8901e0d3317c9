# A root key rotation reinstated a retired node

A model acting as tester found it. Two of six labs confirmed `node retire --force`. During the opposite outage, an older copy
of the lab directory rotated the root key, and the node was active again.

- **Cause:** two labs suffice for a retirement, and the quorum that a rotation hears from need not include them.
- **Fix:** a rotation starts only if every node of the lab responds that is not known as retired. A stopped node blocks it
  until the retirement arrives or is repeated.
- **Cost:** one more round trip, and no rotation while a node of the lab is down.
- **Rejected:** a quorum for retirements, because a pool must recover from the loss of most labs.
- **Later:** [another case](rotation-reinstates-running-node.md) remained in 0.5.0.
- **Tests:** `test_rotation_reinstates_retired_node`, `a_rotation_needs_every_node_of_the_lab_that_is_not_retired`.
