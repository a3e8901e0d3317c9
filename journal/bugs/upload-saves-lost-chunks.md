# A put was confirmed after a loss of its chunks

- **Found by** a model acting as tester. A put from a pipe ended after `accept-loss`, exited with 0, and replaced a readable value with an unreadable one.
- **Cause:** the completion of an upload assumed that its confirmed chunks still existed. Multipart uploads, snapshots and job outputs use the same function.
- **Fix:** a part keeps the shard that confirmed or listed each chunk. Before and after the manifest's write, the client fetches the later seals of those shards, and reads the chunks behind a new possible loss. A user without `read` fails in that case; older losses refuse nothing.
- **Sibling:** a lost purge revived a version without its chunks. `snapshot create` listed it, and `get` asked for another read indefinitely. Snapshots now check chunks also after a loss in the key's shard, and both exit with 6.
- **Limit:** this fix asked up to six nodes and no quorum, which [missed a recent loss](upload-misses-recent-loss.md).
- **Cost:** one more round trip per large put, up to 12 small requests per chunk shard, and about 200 bytes of memory per chunk. Each check waits up to 500 ms for silent nodes, because `select_route_nodes` ignores node health. With two of six nodes paused, a model acting as tester measured means of 0.52 and 0.63 s per 2 MiB put (0.03 s in 0.3.0; 0.06 s with one paused node).
- **Tests:** `test_upload_saves_lost_chunks`, also for a user without `read`, and `test_lost_purge_enters_snapshot`.
