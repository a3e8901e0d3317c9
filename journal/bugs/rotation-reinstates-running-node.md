# A root key rotation reinstated a retired node that still ran

A model that tested 0.5.0 found it. Two labs held the retirement. While they were down, an older copy of the lab directory rotated the root key.

- **Cause:** the rotation needed a quorum and the lab's own nodes, but any two labs suffice for a retirement.
- **Fix:** it needs every directory node of every lab, and adopts what they report. Letting nodes keep a replaced key's retirements was rejected: a stolen key could then retire every node.
- **Cost:** while any such node is down or silent, a rotation needs `--force`, which has the former risk.
- **Tests:** `test_rotation_reinstates_running_node`, `test_forced_rotation_succeeds_while_a_lab_is_down`.
