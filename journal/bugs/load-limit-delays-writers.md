# After a restart, an owner past its load limit got one writer per 10 seconds

- **Found by** a model, with a reboot of all nodes: in 5 of 24 runs, a purge in the owner's second shard did not succeed. The run that was traced timed out after 10 seconds, and its retries were refused as repeated purges.
- **Cause:** a replica accepted one term start per 10 seconds from such an owner, for all its shards together. A restart of the owner's node needs one in each shard.
- **Fix:** the rate is unchanged, but it allows a burst of one term per shard that the node holds.
- **Cost:** a lying owner can add one term head per shard beyond the earlier bound.
- **Tests:** `owner_past_its_limit_opens_one_term_per_shard_and_then_one_per_interval`. `test_reboot_past_load_limit` runs the case, without asserting its duration.
