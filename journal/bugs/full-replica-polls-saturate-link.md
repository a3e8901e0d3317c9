# A full replica downloaded and discarded 2 MB/s per lagging shard

- **Found by** a model acting as tester: an idle pool with one full replica and 30 lagging shards carried 60 MB/s.
- **Cause:** the replica [requested a transfer every second](lagging-replica-repeats-copy.md) to learn whether the shard had shrunk.
- **First fix:** it did so only while it knew of a later head. A shard with continuous writes still cost 2 MB/s.
- **Fix:** the request carries the size of the state that did not fit, and the source refuses unless its own is smaller. That replaces the first fix.
- **Cost:** one more field in a fetch request, in wire version 4.
- **Tests:** `test_full_replica_polls_saturate_link`, and the scenario `write_past_full_replica`, which counts 19 or 20 transfers in 20 seconds without the fix.
