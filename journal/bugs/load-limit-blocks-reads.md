# An owner's reads failed past its load limit

- **Found by** a model acting as tester: gets were refused for over 4 minutes with every node up. Small puts under a small quota reproduced it without a fault.
- **Cause:** commits in flight could take the load to a quarter above the limit. A replica measures the load once a second, so a burst, or a lost tier, used that up before the replica refused its first commit. A commit that two other replicas had accepted then stayed uncertified, and blocked reads and purges. [Restarted replicas](restarted-full-replica-never-votes.md) were a second cause.
- **Fix:** the quarter counts from the lowest load that was measured past the limit. The writer also checks its queued writes again once the replicas report no space.
- **Cost:** the second of lag now precedes the quarter as well as following it.
- **Test:** `test_load_limit_blocks_reads`.
