# Two concurrent removals can leave five labs (open)

- **Found by:** a model, by reading.
- **Symptom:** In a pool of seven, two removals got their last signature at once, and both commands succeeded. No shard has five other labs until one is admitted.
- **Cause:** Each command counts the labs before either certificate is published.
- **Fix:** None, and no code was tried. Nodes cannot refuse the second certificate: they receive the two in different orders, and a removal is irreversible. The sponsors can be disjoint, so they cannot order them either. A fix needs a reservation at a quorum of labs before the last signature, with an expiry, which the lab that is being removed cannot use as a veto. That is a new protocol.
- **Tests:** `test_concurrent_removals_leave_five_labs` (expected to fail).
