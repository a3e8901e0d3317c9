# A full writer refused values although another node had space

- **Found by** a model, by reading. A model acting as tester showed that a restart of the other node for 25 s leads there.
- **Cause:** a full node requested a takeover only while it lacked the index.
- **Fix:** a node without space for the largest value requests a takeover. Only a node with twice that space and four reachable replicas accepts, so nearly full nodes do not take turns.
- **Limit:** with only three replicas up, the full node stays the writer and saves only removals.
- **Cost:** one more field in `RequestTakeover`. A full node sends one request per shard every 0.7 s.
- **Tests:** `test_full_writer_refuses_values`, and the scenarios `fill_disk_of_writer` and `fill_all_disks_of_owner`.
