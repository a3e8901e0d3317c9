# Open: a drain of thousands of shards can slow to one shard a second

- **Found by** a model that checked the fix in `drain-freezes-writer.md`. One drain of 2,902 shards took 32 s. On a busier machine, one had 976 of 3,055 shards left after 237 s, and another did not end within 300 s. The writer kept answering its metrics requests where those were sampled.
- **Suspected cause:** all shards move at once. The writer sends two messages per shard every 300 ms, and each waiting copy probes the replicas, so the few admitted fetches wait behind those. The writer dropped 96,000 messages.
- **Not tried:** a limit on the shards that one writer moves at once.
- **Test:** `test_large_drain_slows_down`, marked as an expected failure that depends on timing.
