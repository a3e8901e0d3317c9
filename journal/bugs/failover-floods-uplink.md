# A failover during an upload flooded a slow uplink without end

- **Found by** a model acting as tester: at 30 Mbit/s, the new writer sent 1,504 MB in 400 s for about 12 MB of commits, and its shards stayed unwritable.
- **Cause:** a tail of up to 8 MiB used the control connection, so pings waited behind it. The replica timed out, discarded the late reply and asked again, and the source queued another copy.
- **Fix:** large tails use the bulk connection, and a late tail is replayed. After a timeout, the next request to that source asks only for a barrier, which arrives behind everything queued. A writer also answers with a barrier while the commits of a large tail may still be in transit.
- **Rejected:** timeouts that grow without a limit, because a lying source could raise them before a failover.
- **Limit:** a new writer sends every uncertified commit that it holds to each replica once. Before the fix in `large-put-fails-on-slow-uplink.md`, resent chunks apparently made the standby copy the whole backlog, and one of ten runs exceeded 60 s.
- **Cost:** one more round trip after a timeout or before a writer's large tail, and possibly a dial of the bulk connection. Up to five sources can each send one copy. `FetchRequest` has a new field and `FetchReply` a new variant.
- **Tests:** `test_failover_floods_uplink`, and the scenario `fail_over_with_late_tails`.
