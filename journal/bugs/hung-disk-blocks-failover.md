# A node with a hung disk blocked the failover to a healthy one

- **Found by** a model acting as tester: 7 of 7 puts failed in 70 s after the writer's crash.
- **Cause:** the next node answered pings, so it stayed preferred, but its own promise never became durable.
- **Fix:** a candidate or writer whose log sync has been pending for 5 s [requests a takeover](writer-without-uplink.md). A node accepts only if its own recent syncs took at most a quarter of that time, so nodes with equally slow disks do not take turns.
- **Cost:** one sync of over 5 s can hand a node's shards to others, which keep them until they are idle.
- **Test:** `test_hung_disk_blocks_failover`. The scenarios `hang_disk_of_next_writer` and `hang_disk_of_writer` each failed 8 of 8 seeds before.
