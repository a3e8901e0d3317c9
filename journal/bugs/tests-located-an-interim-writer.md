# Tests aimed their faults at an interim writer

- **Found by** CI: `test_idle_writer_trusts_own_clock` reported that the restarted writer "saved no put within 30 s".
- **Cause:** the test's set-up. A node that starts before its lab's preferred node can find it down and open the first term.
  The preferred node takes over within 2 s, as designed. A test that located the writer before that shifted the clock of a node that
  never wrote again. The puts were saved, by the preferred node. On a busy machine, the writer changed after 7 of 300 starts of a lab with 20 nodes.
  About 20 other tests locate the writer as early, and several had their own pause against it.
- **Wrong guesses:** a takeover during the restart (an idle shard kept its writer through restarts of up to 4 s), and a refusal
  by a writer that has no clock samples yet (none in 240 puts during restarts with a wrong clock).
- **Fix:** `Pool.start_all` returns only once no node of `lab-00` has started a term for 3 s. The writer then changed after 0 of 300 starts.
  No test's limits or assertions changed.
