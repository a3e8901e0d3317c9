# What retention costs a large owner

## The problem

The goal is a put p99 of 25 ms for one owner with 30 million records at 50,000 updates a second, while retention runs. `benchmarks/history.py owner` turns retention on after a third of the
peak mix. All runs but two had 36 nodes, on one machine with 32 cores and one disk, and a build without LTO. Each row is **one run**, without a refusal or a violation.

| Records | Variant | Put p50, p99 in ms | Median of the seconds' p99: before retention, in the second half | Checkpoints |
|---|---|---|---|---|
| 2 million | Before | 15.0, 246 | 32, 80 | 47 |
| 2 million | Pacing only from 85% CPU | 16.6, 143 | 44, 97 | 52 |
| 2 million | No pacing | 15.2, 133 | 65, 112 | 60 |
| 2 million | 24 nodes | 11.4, 121 | 43, 92 | 42 |
| 2 million | 24 nodes, no pacing | 13.1, 162 | 40, 121 | 46 |
| 2 million | After | 33.8, 279 | 58, 164 | 27 |
| 2 million | After, on tmpfs | 10.2, 57 | 23, 50 | 25 |
| **25 million** | After | **17.4, 69** | 38, 59 | 14 |

The last three runs had the changes below, and other changes of the same day. Their virtual CPUs also waited 89 to 149 s for the host, against about 1 s in the others, so the two groups' latencies
are not comparable. The disk had 78 GB free, which is too little for 30 million records.

**The goal is missed by a factor of 2.7.** Only a pool without a disk and without retention comes near it. The 36 nodes write 200 to 300 MB a second to one disk, and the machine is about 70% busy before a pass adds its load.
A pass works on neighbouring keys, so one shard gets all of its 256 reads and 128 writes. We did not try pacing it: a pass must also keep up with the overwrites.

A wrong guess was that the event loop's pacing set the p99, because it had raised the median to 106 ms on a shared machine. Without it, nothing improved.

## Checkpoints

Every expiry made a checkpoint due, after a delay that allows 5 MB a second. A node under steady retention could therefore write 430 GB a day, five times a mean node's log, however little it freed.

| Option | Verdict |
|---|---|
| Only the threshold for garbage | Rejected. An idle node would keep up to 1/32 of its disk for good |
| Only while the log is not busy | Rejected. A mean node's log is just below that rate |
| **A delay for 50 KB a second, while space is ample** | Chosen. A mean node then takes 2.3 hours. Purges, scarce space and much garbage keep the short delay |

With 2 million records, the checkpoints fell from 47 to 27, and from 2.6 to 1.5 GB. Its effect on latency is not separated.

## Links in flight

[One expiry](long-histories.md) names at most 4,096 versions, but a pass had 128 in flight, and neighbouring keys share a commit. A pass's writes now name at most 8,192 links together.
`benchmarks/history.py breadth --versions 300000`, six nodes on eight cores of a busy machine, alternating:

| | Put p99 during the pass, ms | Slowest put, ms | Seconds until the last key expired |
|---|---|---|---|
| Before | 827, 479, 1,114 | 973, 627, 1,259 | 4.6, 5.0, 3.0 |
| After | 67, 59, 78 | 92, 77, 132 | 5.1, 4.8, 7.3 |

The limit also bounds a pass at 80,000 links a second over a round trip of 100 ms. A smaller one would not keep up with the busiest lab.

## Pacing

The windows of 256 reads and 128 expiries suit a round trip of 80 ms. With near replicas they stand in one shard's queues instead. `expire_beside_puts_in_one_site` shows that without noise:
4,096 keys with one old version each, 500 puts a second to the same shard, and one core per node. The put p99 without a pass is 4.7 ms. `--trace` prints the figures; these are of seed 0.

| Variant | Put p50, p99 during the pass, ms | Keys a second | Frames and nodes' CPU time per key |
|---|---|---|---|
| Before | 8.0, 20.4 | 6,600 | 19, 373 µs |
| Expiries that start together share their read of the period | 8.1, 18.4 | 6,900 | 10, 274 µs |
| Windows of 32, alone | 4.7, 12.0 | 4,000 | 20, 546 µs |
| Shared reads, and windows of 16 | 3.9, 8.5 | 2,200 | 11, 476 µs |
| **Shared reads, and 16 operations per 4 ms** | 3.9, 10.6; on three other seeds 8.8 to 9.3 | 2,000 | 11, 463 µs |

Small windows would have to follow the round trip, and on slow disks or with long ticks they would allow only 160 keys a second. A rate needs no estimate. **It costs speed and batching:** a pass in one site takes over three times as long,
and a quarter more CPU time. Between sites, it falls from 482 to 464 keys a second, and the p99 rises by 2 ms instead of 4. A pass that falls behind finds more versions per key, so it catches up.

A shared read starts after each of its expiries has asked for it, so an extension still stops a pass within 128 expiries. With one read per pass, `extend_period_during_pass` fails on 4 of 4 seeds.

On real processes, `history.py BINARY owner --records 500000 --rate 10000 --seconds 36`: six nodes on tmpfs and eight cores of a busy machine, without LTO, alternating. `/proc/stat` was hidden from the nodes,
because other programs' CPU time lengthened their ticks to 96 ms.

| | Put p99, ms | Median of the seconds' p99: first 8 s | Second half |
|---|---|---|---|
| Before | 35.8, 39.4, 40.4 | 22, 22, 25 | 28, 35, 40 |
| After | 32.8, 30.0, 41.0 | 27, 21, 29 | 27, 26, 28 |

The whole runs' p99 overlap, and the new passes expire less within a run. The run with 25 million records was not repeated. Its p99 was 38 ms before retention started, so no change of a pass can meet the goal of 25 ms.

## Finding chunks

Any retained version can refer to a removed version's chunks: a forced seal can roll an upload's marker back, and a user without the purge permission can copy a manifest.
Each completion of a multipart upload, and each expiry and trim of a large value, therefore held its key's whole history in memory.

| Option | Verdict |
|---|---|
| Read only the links since the upload's start | Rejected. Only the marker gives that time, and the same user can forge it |
| A count of manifests in each header | Rejected. Metadata is opaque to nodes, and older chains lack it |
| Wait until the expired bytes exceed the history's | Rejected. One large value among many small ones would never expire |
| **Read in windows, keep only the manifests, and continue by hash from the client's last read** | Chosen. The result is exactly that of a whole read |

A completion whose chunks all belong to its manifest reads no history. Behind 1,000 versions, `remove_chunks_behind_long_history` requires under 50 links for two expiries.
A process's first expiry still reads every retained link, and a purge every link that it frees.

## The limit of 1,024 ranges

It stays. Each range takes 16 bytes in every later header of its key, so a higher limit only moves the problem, and so does a bitmap. Moving old ranges into a chain of their own would
end the rule that the latest header alone shows whether a version is removed, on which reads, transfers and proofs rely.

## Thirty minutes of overwrites

`benchmarks/history.py BINARY overwrites --rate 500`, one run each on a machine with a load average of 50 to 200. The ranges are those of the last ten samples, summed over six nodes.

| | Quota, MB | Memory, MB | Disk, MB | Disk per update, fitted from minute 15 |
|---|---|---|---|---|
| Before | 111 to 128, ±7% | 145 to 201, -13 to +20% | 874 to 1,063 | 268 bytes |
| After | **109 to 114, ±2%** | 154 to 190, -8 to +13% | 832 to 952 | 378 bytes |

The quota meets the goal of 5%. **Memory misses it**, mostly by its swings from minute to minute; its growth, fitted from minute 15, is 5% in ten minutes. We did not find their cause.
**The goal of 300 bytes of disk is not shown**: garbage that waits for compaction varies by more than the run's growth. By the format, only the head hashes stay, at 216 bytes per commit.

### The cause of the swings

A wrong guess was that head hashes and seals make the memory grow. The run has no seal, and its head hashes take 0.3 bytes of memory per commit and member: 0.4% in ten minutes.
The swings are pages that jemalloc keeps for up to 10 s after a pass has freed them, and the benchmark took one sample a minute. Two runs of the same binary, sampled every 5 s:

| Sum over six nodes, MB | The benchmark's samples | Each minute's mean |
|---|---|---|
| Minutes 21 to 30 | 143 to 177 | 152 to 163 |
| Minutes 12 to 20 with `dirty_decay_ms:0` | 86 to 108 | 86 to 93 |

The growth of the first 12 minutes is that of headers which are too young for a trim. The benchmark now samples each second, and prints each minute's mean and maximum. The allocator keeps its default:
the pages are about 12 MB a node, and returning them at once costs page faults.

In one further run with that sampling and the paced pass, minutes 21 to 30 had a quota of 111 to 119 MB and a mean memory of 163 to 177 MB, both within 5% of their means.
**The disk missed its goal:** fitted from minute 15, it grew by 527 bytes per update, including garbage that waits for compaction.

### Why head hashes stay

| Option below the trim point | Verdict |
|---|---|
| Keep only the root of each 256 hashes | The log root still follows. But a member can then neither tell a foreign old head from its own, nor prove its own, so a fork of an old commit no longer convicts |
| Keep 8 bytes of each hash | Detects that fork, but evidence needs the whole path |
| Keep them on the owner's nodes only | The owner is the accused |
| **Keep them, 36 bytes of disk per commit and member** | Chosen. [Sizing](../docs/operations/sizing.md#growth-over-five-years) has the five-year figures, also for seals |
