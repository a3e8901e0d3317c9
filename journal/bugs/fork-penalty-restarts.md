# An ended fork penalty restarted on every new node or disk

- **Found by** a model acting as tester: the lab fell to tier 0 again and its writes were refused.
- **Cause:** each node started the penalty when it first held the evidence.
- **Fix:** while a penalty runs, a node sends its time to other labs' directory nodes, at doubling intervals. Those that held the fork earlier answer, and the node adopts the third earliest lab's time, so the offender and an accomplice cannot shorten a penalty. It reuses an existing message.
- **Cost:** a new node applies the penalty for a few seconds. By reading, two cases still restart it: a lab with more forks than every node keeps, whose new directory node passes those to its own lab with a new time, and a recent fork by a retired key, which a new node counts.
- **Test:** `test_fork_penalty_restarts`, `empty_disk_does_not_restart_an_ended_penalty`, `two_labs_cannot_shorten_a_penalty`.
