# Two administrative commands that reach disjoint nodes

A model found these by reading, and another reproduced them on real processes.

## Two labs published a removal

- **Symptom:** in a pool of seven, two labs accepted the removal of one lab, and the other five a forced removal of another. The check of the remaining copies stops a minority only if the lab holds replicas.
- **Fix:** a removal needs a quorum of labs, as an admission does. `pool publish --force` skips it, so a pool can still remove destroyed labs.
- **Cost:** without a quorum, the removal of a lab without replicas needs `--force`.
- **Open:** one node counts for its lab, so a partition that divides most labs has a quorum on each side. `test_divided_labs_confirm_two_removals`, an expected failure,
  shows it in a pool that is divided from its start. In one that had been healthy, the check of the remaining copies refused the first removal in four of four runs.
- **Test:** `two_removals_that_reach_disjoint_nodes_leave_six_labs` in `crates/jesper/tests/cli/departures.rs`.

## A replaced `node add` could not be restored

- **Symptom:** a node that the newest list omits is draining, and `node set NAME --active` did not find it.
- **Fix:** `node set` and `node drain` find such a node, as `node retire` does.
- **Test:** `a_node_that_the_newest_list_omits_can_be_activated` in `crates/jesper/tests/cli/key_rotation.rs`.

## Open: a confirmed change to a node is replaced

- **Cause:** two labs confirm an address, a weight or a drain, and the list with the highest version replaces the others. Two copies of a lab directory can each reach two labs.
- **Failed attempt 1:** `node add`, `node set` and `node drain` changed nothing without a quorum of labs. That refused the commands of the test, but two `node retire --force` at two labs
  still replaced a weight that four labs had confirmed, in three of three runs. A retirement must work at a minority, because it revokes a stolen key.
  A lab could also no longer replace a node during an outage of most labs, which `a_repeated_revocation_needs_a_quorum_of_labs_but_a_retirement_does_not` requires.
- **Failed attempt 2:** a list that was signed with a quorum [skipped versions](confirmed-revocation-misses-outage-key.md). It was built for repeated revocations, and replaced later confirmed changes whenever its publication failed.
- **Why it stays:** neither command knows the other's change, and every node must select the same list as nodes of 0.4.0 do.
  A merge needs a version in each node entry, which changes the signed node list in all released formats.
- **Test:** `test_disjoint_commands_replace_node_change`, an expected failure.

Since release 0.5.0, [reserved versions](../ordered-lab-lists.md) replace these fixes, and close what this page leaves open.
