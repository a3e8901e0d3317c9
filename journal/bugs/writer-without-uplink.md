# A writer that reached only its own lab blocked its shards

- **Found by** a model acting as tester: 6 of 6 puts failed in 60 s, while five replicas and two other nodes of the owner were connected.
- **Cause:** the preferred writer was the first node that answered its own lab's pings, whether or not it could write.
- **Fix:** a node that should write a shard, but has lacked the replicas or the disk for 2 s, asks its lab's other nodes in turn to take over. One accepts only if it has just heard from more replicas, and
  then becomes the delegate. Further requests renew the lease. The stalled node keeps its term until it is deposed, because it may be part of the only quorum.
- **Not built:** skipping stalled nodes in rendezvous order. When a whole lab loses its uplink, each node would become preferred in turn and copy every index.
- **Cost:** a new message, `RequestTakeover`, and a request every 0.7 s for each shard of a stalled node.
- **Test:** `test_writer_without_uplink`. The scenarios `disconnect_writer_from_other_labs` and `disconnect_candidate_from_two_replicas` each failed 8 of 8 seeds before. `disconnect_owner_from_other_labs` requires that nobody takes over without a quorum.
