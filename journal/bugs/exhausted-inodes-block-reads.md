# Exhausted inodes and user quotas did not count as a full disk

- **Found by** a model acting as tester, by reading.
- **Cause:** the store trusted the number of free blocks. It kept accepting commits that could not become durable, which blocks the reads of their keys.
- **Fix:** fewer than 8 free inodes count as no free space. So does any reported space once an allocation has failed, until a new reserve can be created, which is tried every second.
- **Limit:** a node learns of a user quota only when it reaches it, and is then in the state of a completely full file system. Set `disk_limit_bytes` below the quota. The test kernel has no quota formats, so only a simulated quota was tested.
- **Tests:** `test_exhausted_inodes_block_reads`, `an_exceeded_user_quota_counts_as_a_full_disk_until_it_is_raised`.
