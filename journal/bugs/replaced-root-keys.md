# What replaced root keys can still sign (K46, K47, K53)

A model found these by reading, and reproduced them on real processes. No fix of the last two was coded, because each needs a new protocol.

| Case | Result | Test |
|---|---|---|
| Two honest copies run `lab rotate-key` at once (K47) | Two of seven races split the pool's view under 0.3.0. The [membership lock](concurrent-command-pairs.md) fixes it | `test_concurrent_command_pairs` |
| A replaced key signs a second successor, and a node that was down receives it first (K46, K47) | That node keeps it | `test_replaced_root_key_splits_membership`, expected to fail |
| Replaced keys of enough sponsors sign a removal, and a member publishes it (K53) | The lab is removed | `test_replaced_root_keys_remove_lab`, expected to fail |

A signature does not show when it was made. Two successors of one key are symmetric, so any rule that selects one can select the thief's. A certificate that precedes
a rotation has the same bytes as one that follows it, so a node that refused replaced keys would also refuse valid admissions when it replays them.
Both need other labs to countersign each rotation, with the certificates that precede it.

Since release 0.5.0, [reserved versions](../ordered-lab-lists.md) replace these fixes, and close what this page leaves open.
