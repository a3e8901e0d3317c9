# A root key rotation dropped a generation that a minority of the labs held

A model acting as tester found it. With four of ten labs running, a lab retired a node and saved a value. During the opposite
outage, an older copy of the lab directory rotated the root key, and the value was undecryptable until `lab publish`.

- **Cause:** the rotation collected generations from the lab's own nodes, but ignored those that did not respond.
- **Fix:** it starts only if all of them respond, also through `pool publish`.
- **Cost:** one more round trip, and no rotation while a node of the lab is down.
- **Later:** [another case](rotation-drops-generation-of-retired-node.md) remained in 0.5.0.
- **Tests:** `test_rotation_drops_minority_generation`, `a_rotation_needs_every_node_of_the_lab_that_is_not_retired`.
