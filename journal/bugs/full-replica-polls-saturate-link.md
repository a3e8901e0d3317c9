# A full replica downloaded and discarded 2 MB/s per lagging shard

- **Found by** a model acting as tester: an idle pool with one full replica and 30 lagging shards carried 60 MB/s.
- **Cause:** the replica [requested a transfer every second](lagging-replica-repeats-copy.md) to learn whether the shard had shrunk.
- **Fix:** it does so only while it knows of a head after the last transfer's target, and otherwise every five minutes. That pool now carries 2 MB/s, as without a full replica.
- **Limit:** a shard with continuous writes is still polled every second.
- **Test:** `test_full_replica_polls_saturate_link`.
