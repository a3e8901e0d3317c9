# Faster tree updates

[tree-breadth-first.md](tree-breadth-first.md) later replaced this algorithm and met the target.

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

## Result: the target is still missed

| Machine | Batch 1 | 100 | 10,000 |
|---|---|---|---|
| Quiet, run 1 | 114k against QMDB's 29k (3.9x) | 217k against 145k (1.5x) | 339k against 187k (1.8x) |
| Quiet, run 2 | 144k against 39k (3.7x) | 324k against 167k (1.9x) | 417k against 229k (1.8x) |
| Quiet, run 3 | 117k against 27k (4.3x) | 251k against 144k (1.7x) | 332k against 185k (1.8x) |
| Shared, once, before the last changes to the release | 147k against 42k (3.5x) | 622k against 166k (3.7x) | 680k against 190k (3.6x) |

The quiet rows count. That VM runs nothing else, but its host has other tenants. We suspect, without having measured it there, that slower
memory and page walks cost our random accesses more than QMDB's sequential writes. In the shared machine's slow periods, the descent, the
copying and the release took 60% of a batch of 10,000, mostly on loads and prefetches, and hashing took 12%. The next step is a layout
that touches fewer cache lines: each level now reads a sibling and changes its reference count twice.

`shards --leaves 2000000`, in µs before → after, as medians of three separate processes:

| Machine, leaves per shard | Commit of 1 | Of 10 | Prove | Verify |
|---|---|---|---|---|
| Quiet, 1,000 | 8.9 → 6.7 | 27.5 → 20.4 | 3.2 → 3.1 | 4.1 → 3.8 |
| Quiet, 30,000 | 9.1 → 6.4 | 36.9 → 36.9 | 3.3 → 4.4 | 5.1 → 6.1 |
| Quiet, 1 million | 9.3 → 8.4 | 43.7 → 45.8 | 4.1 → 5.7 | 7.4 → 8.5 |
| Shared, 1,000 | 12.5 → 7.5 | 28.4 → 22.2 | 4.1 → 4.2 | 5.5 → 4.7 |
| Shared, 30,000 | 12.0 → 7.9 | 39.0 → 29.8 | 4.3 → 4.7 | 7.5 → 6.4 |
| Shared, 1 million | 13.1 → 8.9 | 44.2 → 31.6 | 4.6 → 5.8 | 9.6 → 7.4 |

The quiet runs were minutes apart, and one binary's differed by up to 60%. The shared ones ran at the same time. Both suggest that making
a proof on a large shard now costs up to 1.6 µs more, which the comparison in [proof-size.md](proof-size.md) did not show.

## Wrong guesses

- From the 26 to 30% less time on the shared machine, we expected 2.1 and 1.9 to 2.0 times QMDB on the quiet one.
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
