# The indexes that an owner's nodes keep

## Problem

A model that stress-tested the pool restarted the node that had written a lab's first shard. It went from 22% to 100% of the lab's records while it wrote 4 of 128 shards; with
1.5 million records, from 64 to 229 MB in 30 s. A rolling restart raised the copies per record from 1.2 to 4.3, and fast growth to 18.6. A mean lab's whole index is 6.8 GB, on a node planned with 4 GB.

Three causes combined. A node opened every successor of a shard that it held. A node of the owner caught up on each shard that it opened, also for a start or a probe. And it never dropped one.

## Decision

The preferred writer and its standby keep their indexes. Any other node drops its index 10 s after its last use, once all five replicas report a certified head
that covers its log and has another signer. Only the writer and the standby catch up merely because they have opened a shard.

| Option | Result |
|---|---|
| Only stop catching up at a start | The copies of failovers stay. With the drop disabled, the eight nodes of `limit_index_copies` kept all 128 combinations of node and shard open |
| Empty the index, and keep the shard open | Not built: every shard still costs its timers on every node |
| Drop once three or four replicas are ahead | Not built. The writer is one of a saved write's four holders, so this would need a new argument about old disks. With all five, the dropped log is nobody's evidence |
| **Drop after all five** | Chosen. While a replica is down, surplus indexes stay until it returns or is replaced |

## What the drop must keep

- **A mark that the copy was erased.** Without it, a replica can replay an old certificate with the former writer's receipt. That looks like an old disk, and the node takes a new incarnation, which also
  invalidates its replicas of other labs' shards. `replay_certificate_to_dropped_index` failed so on 2 of 2 seeds. The mark of a full replica's erasure serves.
- **Its promises,** until the shard is sealed.
- **No values.** A writer used to send its former writers `Learn` after each removal, so that they erase purged values. Under retention that would have made them copy the index again every few seconds.
  It now only probes them. One with an index catches up, and one without has erased its values and says so. `purge_value_of_dropped_index` also passes without that erasure, because compaction frees the segments
  of its small store. No test therefore fails without the erasure.

## Measurements

`test_restart_copies_whole_index` restarts the six nodes of an owner in turn. Commit b2f8aabb kept 5.25 copies per record (one run), and the change at most 2.2 (ten runs).

`benchmarks/rolling_restart.py`, with the optimized test build on eight cores of a busy host, data on tmpfs, and shorter pauses. One run each:

| Records | Index copies per record | A replica of all records: resident memory | Its time until it serves | The owner's nodes: most memory, longest time |
|---|---|---|---|---|
| 800,000 | 2.00 | 167 MB | 1.1 s | 108 MB, 0.5 s |
| 2,250,000 | 2.00 | 387 MB | 2.6 s | 240 MB, 3.1 s |

A later run at the full 4.5 million, on a quiet machine with 32 cores and a disk, without LTO, met the goals of 1 GB and 5 s: 2.00 copies, 730 MB and 3.5 s on the replica, and at most 442 MB and 2.1 s on the owner's nodes.
In the first two runs, from 16 to 24 s after the last restart, most nodes used 0.4 to 1.1% of a core. In the larger run three of the owner's used about 7%; freeing dropped indexes may explain that, but I did not check.

## What remains

The standby of a shard below 20,000 records keeps an index that it has, although no writer refreshes it. An index that was dropped must be copied whole if both the writer and the standby fail.

A model that did not write this reviewed it by reading, and found no way to lose a saved write. One cost is untested: a node without an index does not answer a comparison of logs.
If it holds the promises of an unfinished failover, a restarted replica needs three verified replicas or all four.
