# A full replica that missed a purge stayed full

- **Found by** a model, as a limit of [an earlier fix](full-replica-never-purges.md). The replica kept all purged values and never caught up.
- **Cause:** a transfer frees space only when it is complete, and the new values did not fit beside the purged ones.
- **Fix:** if the certified state is no larger than its copy and still does not fit, the replica erases the copy and fetches the shard again. All four other replicas must report that state [as their last head](erased-replica-stays-empty.md). The replica keeps its promises and its incarnation, and verifies its log like an old disk. It waits until no space is being freed, so it erases one shard at a time.
- **Rejected:** erasing purged values during the transfer. The settled state would lack values that it retains, and a restart discards the transfer. Also rejected: erasing with only three other copies, of which one may be a liar's.
- **Cost:** the shard has four copies until the transfer ends, instead of four and an outdated one. Format 4 gains one event and one metadata value.
- **Open:** the replica keeps its copy if a second one is behind too (`test_two_full_replicas_miss_purge`), or if the shard has grown, because a summary does not show a purge (`test_full_replica_misses_purge_of_growing_shard`). Both are expected to fail.
- **Lead:** in 5 of 40 simulated runs with two rebooted full replicas, a shrinking transfer completed, but no checkpoint followed and nothing was freed. It probably did not fit: the margin there is 12 KiB, and 48 MiB on a real node, where this was not seen.
- **Tests:** `test_full_replica_misses_purge`, the scenario `restart_full_replica_after_purge`, and `an_erased_shard_leaves_no_value_among_live_ones_after_a_restart`.
