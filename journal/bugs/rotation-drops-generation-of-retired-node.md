# A rotation dropped a generation after the retirement that its error advised

A model that tested 0.5.0 found it. Four of ten labs held the generation. During the opposite outage an older copy retired the lab's stopped nodes and rotated, and a saved value was undecryptable until `lab publish`.

- **Cause:** the rotation did not wait for retired nodes, or for other labs than a quorum.
- **Fix:** it [needs every lab](rotation-reinstates-running-node.md). The error of an undecryptable value also names `lab publish`.
- **Cost:** the same.
- **Tests:** `test_rotation_drops_generation_of_retired_node`.
