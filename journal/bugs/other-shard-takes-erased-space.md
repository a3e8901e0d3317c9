# Another shard took the space that an erasure had freed

- **Found by** a model acting as tester, as an unreleased regression of [the erasure](full-replica-misses-purge.md). The replica stayed empty and joined no failover.
- **Cause:** every lagging shard of the full node competed for the freed space.
- **Fix:** the erasure reserves the old copy's charge in a metadata entry, until the replica has verified its log or dropped the shard. Successors share the reservation.
  It counts only as far as compactions have freed it, so other shards keep about the free space that they had.
- **First attempt:** a split halved the reserved bytes but not the part that was not yet freed, so other shards gained a quarter of the space.
- **Cost:** format 4 gains one metadata entry. If the shard outgrows the node before the transfer ends, the replica still stays empty, and [releases the reservation](unusable-reservation-blocks-other-labs.md).
- **Limit:** commits in flight, shrinking transfers and other programs ignore the reservation.
- **Tests:** `test_other_shard_takes_erased_space`, `an_erasure_leaves_other_shards_their_free_space_and_no_more`, and the scenario `write_other_shard_after_erasure`, which failed in 8 of 8 seeds before. `grow_shard_after_erasure` covers the release of a reservation: 0 of 16 seeds pass without it, and 100 of 100 with it.
- **Expected to fail:** `test_erased_replica_stays_empty` shows a shard that outgrows the node, and the failover that then fails.
