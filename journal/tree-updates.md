# Faster tree updates

## Problem

On a quiet machine the tree of [tree.md](tree.md) reached 1.5 and 1.4 times QMDB's rate in batches of 100 and 10,000, against a
target of 2. That entry also estimated that even an in-place tree would reach only 1.8. A node's own use had never been timed: many
shards in one forest, cold caches, small commits and retained versions. `shards` in `experiments/tree-designs` now does that.

Other builds shared the machine, and identical runs differed by 2x. The variants of one row therefore ran alternately in one process,
21 times each, with the workloads of `costs` and `shards`. Figures are medians of CPU time. Compare only those within one row.

## Roofline

A compression takes 107 ns alone and 8.6 ns in 16 lanes. A dependent read of a 4.5 GB tree takes 363 ns, and an overlapped one 15 ns.

| Batch | Nodes hashed per update | Hashing | Memory | Floor | Before | After |
|---|---|---|---|---|---|---|
| 100 | 22 | 0.37 µs | about 30 overlapped misses: 0.45 µs | 0.8 µs | 2.59 µs | 1.81 µs |
| 10,000 | 15 | 0.26 µs | about 65, because the release misses again: 1.0 µs | 1.2 µs | 2.04 µs | 1.52 µs |

Hashing and misses add up instead of overlapping. One prefetch before every 80 additions cost 160 ns, against 15 ns in a burst.

## Each change's gain

In µs per update at 30 million leaves, in batches of 1 / 100 / 10,000. Each kept change adds to those above it.

| Change | Before | After | Kept |
|---|---|---|---|
| Each key continues from its predecessor's path, without recursion; preimages are written once, while the children are in the cache; the two hashing changes below | 16.9 / 4.59 / 3.09 | 13.0 / 3.95 / 2.72 | yes |
| Flat arenas that grow by `mremap`, instead of chunks | 13.0 / 3.95 / 2.72 | 12.0 / 3.43 / 2.39 | yes |
| A release without a branch on the last reference | 12.8 / 3.49 / 2.43 | 12.0 / 3.33 / 2.23 | yes |
| The path's summary stays in registers | 11.8 / 2.98 / 2.52 | 11.8 / 2.85 / 2.41 | yes |
| A release without a branch on the node's kind, and descents from a group's common ancestor | 9.4 / 1.86 / 1.53 | 9.4 / 1.81 / 1.52 | the former |
| Record the descent, so that the copying has no dependent loads | 8.7 / 2.33 / 1.87 | 8.7 / 2.29 / 1.82 | no |
| Mask short prefixes from a table, without `memcpy` | 11.8 / 2.85 / 2.41 | 11.3 / 2.84 / 2.39 | no |
| Free slots in address order, from a bitmap | 11.5 / 2.94 / 2.34 | 11.6 / 3.06 / 2.37 | no |
| 16 keys in lockstep; 32 keys and 384 pending nodes | 8.7 / 2.29 / 1.82 | 8.6 / 2.47 / 1.95; 8.6 / 2.24 / 1.84 | no |
| Compile the copying for AVX-512 and BMI2 | 9.4 / 1.81 / 1.52 | 9.7 / 1.84 / 1.54 | no |

For a node, in µs per commit of one update, on 2,000 shards of 1,000 leaves / 2 shards of 1 million:

| Change | Without | With |
|---|---|---|
| Both child hashes in the last block. A path's leading blocks take one SIMD pass, and each node waits for one compression. | 8.8 / 11.4 | 8.1 / 9.6 |
| Scalar code for a single compression on Zen 5 | 8.6 / 9.9 | 8.1 / 9.6 |
| Releases wait until 32 are queued or the forest has grown by 32 KB, so that their misses overlap | 8.1 / 9.6 | 5.5 / 9.1 |
| All changes | 10.0 / 13.7 | 5.5 / 9.1 |

The first two rows also shorten a point verification at 1 million leaves, from 7.9 and 6.2 µs to 5.6 µs. The second takes a log
root from 1.35 to 1.07 µs. What remains of a commit on a small shard is 40% the first descent's dependent misses and 21% compression.

## Wrong guesses

- The earlier "lower bound" only removed work from the recursive merge, so it bounded that code and not the problem.
- We counted about 600 instructions per node and expected the time to fall with that count. After the first changes it no longer did.
- The largest gain for a node came from releases, which the benchmark cannot show: it releases each version while it is still cached.
- Loads that should hit the L2 cache led the profile, so we suspected that the host disables speculative store bypass. It does not.

## Considered, not built

| Option | Reason |
|---|---|
| One compression per node, with the metadata in BLAKE3's key | The library uses one key for all lanes, and long prefixes do not fit. |
| SHA-256 | It takes 106 ns per node alone, about what the serial path now pays, and 50 ns against 17 in 16 lanes. |
| Update in place, or cancel a sibling's two reference changes, if the old version is released at once | A node retains versions, so only the benchmark would gain. |
