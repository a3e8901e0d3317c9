# Nodes disagreed about the lists of a tie

- **Found by** repeating `test_partitioned_rotation_undoes_revocation`, which failed in 2 of 46 runs: two nodes never got a list that the other four held.
- **Cause:** a lab's hash in the membership digest covered only the current list. A node that held the winner of a tie never asked for the loser, and one that received the loser second never forwarded it. The tied lists decide which users a divergent key ring removes, and what the next command merges. The test has a tie only if its `user revoke` needs a second attempt; that part is inferred from the saved files.
- **Fix:** the hash covers the tied lists.
- **Cost:** none. The hash is not stored.
- **Test:** `digests_select_each_list_of_a_tie`.
