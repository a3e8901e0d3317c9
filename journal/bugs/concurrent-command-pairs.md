# Concurrent administrative commands replaced each other's changes

- **Found by** models, as testers and by reading.
- **Symptoms:** `lab rotate-key` dropped a user whom another copy of the lab directory had just added. Two `node add` of one name both succeeded.
  Two admissions of one lab split the nodes' view of it.
- **Cause:** each command read the membership, checked its change and published it, and nothing excluded another command between these steps.
- **Fix:** nodes hold one lock per lab and one for the set of labs, in memory. A command acquires its lock, reads the membership, and publishes with a request
  that only the holder can make. It holds the lock if a quorum of labs grants it, or all responding labs but one, so one liar can neither block nor duplicate it.
  After 10 s another command can take the lock. The first one then fails instead of undoing a change.
- **Isolation:** a lock needs the lab's root key, or a valid node list or certificate that is not yet published. The root key preempts the holder of such a list
  after 10 s, and `pool publish --force` ignores any holder after 60 s.
- **Rejected:** more merge rules. Two root key rotations, two admissions and two removals cannot be merged.
- **Cost:** wire version 4. A change takes four more round trips. With one silent node, `node retire` took 1.1 s instead of 0.6 s on a shared machine.
  A killed command delays the next one by up to 12 s.
- **Remaining:** a change to nodes needs only two labs, so two commands that reach disjoint nodes both succeed, and one can replace the other.
- **Tests:** `test_concurrent_command_pairs` compares 55 pairs with their sequential executions. `test_paused_root_rotation_drops_user`,
  `test_concurrent_admissions_split_membership`, and the scenario `publish_under_lost_membership_lock`.

Since release 0.5.0, [reserved versions](../ordered-lab-lists.md) replace these fixes, and close what this page leaves open.
