# An idle writer trusted its own wrong clock

- **Found by** a model acting as tester: a writer with a slow clock refused all writes after a minute without any.
- **Cause:** clock samples came only from shard reports and gossip neighbours, which can all be in the node's own lab.
- **Fix:** a node with fewer than two samples from the last 15 rounds exchanges a summary with another lab's directory node in each round.
- **Cost:** about two more exchanges per 15 s on such a node.
- **Test:** `test_idle_writer_trusts_own_clock`, `node_whose_neighbours_are_in_its_own_lab_keeps_clock_samples`.
