# Breadth-first tree updates

## Problem

After [tree-updates.md](tree-updates.md), batches of 100 and 10,000 reached 1.7 and 1.8 times QMDB's rate, against a target of 2. That
entry blamed cache and TLB misses. But on the quiet machine a node cost about 180 ns at 1 million leaves as at 30 million, and hashing was
15% of the profile. Even loads of prefetched nodes were expensive: each key's path was one chain of dependent L2 and TLB accesses.

Unless a table says otherwise, variants ran alternately in one process on a shared machine, 11 to 21 times each, with 30 million leaves.
Figures are median µs per update. Identical runs differed by 50%, so compare only the figures of one row.

## Roofline

| Measurement | Result |
|---|---|
| A dependent read of one cached line per 4 KiB page, over 128 / 2,048 / 8,192 pages of a huge-page mapping | 3 / 9 / 29 ns: the VM's TLB entries cover 4 KiB |
| A miss in a burst of 64 prefetches, over 64 MB / 4 GB | 7 / 20 ns |
| The same over 4 GB, with 160 instructions between prefetches | 68 ns |

An update in a batch of 100 hashes 22 nodes at 17 ns, and misses on about 25 lines in 8 pages. The floor is about 0.7 µs.

## Design

- One breadth-first list holds the new nodes. Descent, planning, relocation and hashing are separate short loops over independent nodes.
- Runs of that list fill the SIMD lanes directly, from the back. Narrow levels and preimages of mixed lengths still use the scheduler.
- New inner nodes come from one page per size class, so a tree that is built in key order has about 8 pages per path.
- An update of at least 16 keys postpones its siblings' reference counts. If the old version is released before anything else
  uses either version, and no other version has a replaced node, the counts are never touched.

## Each change's gain

The final code with one part disabled:

| Variant | Batch 1 | 100 | 10,000 |
|---|---|---|---|
| The previous code | 8.13 | 2.07 | 1.67 |
| Final | 8.01 | 1.47 | 1.12 |
| Without direct lanes | 8.03 | 1.94 | 1.35 |
| Without postponed references | 8.04 | 1.73 | 1.48 |
| Without size classes | 8.22 | 1.57 | 1.17 |

Postponed references help restarts, imports and large commits that settle before the next one is staged. They do not help pipelined
commits, or a shard whose snapshot shares a replaced node. Size classes do not help a tree that grew by random inserts until it is rebuilt.

| Other attempt | Before, batch 100 / 10,000 | After | Kept |
|---|---|---|---|
| The first breadth-first version: one loop of 200 instructions plans, relocates and queues each node | 3.17 / 2.40 | 3.12 / 2.06 | no |
| Prefetch inside the loops instead of in bursts | 2.56 / 2.00 | 2.57 / 2.13 | no |
| Load each prefetched sibling, in case prefetches are dropped | 2.33 / 1.80 | 2.42 / 1.90 | no |
| Groups of 32 keys instead of 64 | 2.30 / 1.78 | 2.35 / 1.94 | no |
| Groups of 128, and a prefetch of the next run before each SIMD pass | 2.25 / 2.05 | 2.27 / 1.98 | yes, within the noise |
| No descent for a node above the groups that skips no bits | 2.27 / 1.98 | 2.23 / 2.01 | yes, within the noise |
| Sort 16-byte entries, and copy key prefixes without `memcpy` | 2.23 / 2.01 | 2.25 / 1.89 | yes |

Small commits on cold shards were at first up to 7% slower. They recovered when a commit of one or two keys hashed its leaves and
its path in one schedule. Postponing their references too gained nothing measurable.

The lanes first took only prefixes of up to 21 bytes. With a common prefix of 29 bytes, commits of 10 were then 3 to 8% slower than before.
Lanes for longer preimages left 1 to 3%, and up to 5% for commits of 3. That change followed the quiet runs below, and did not slow the
large batches: 1.67 / 1.54 → 1.60 / 1.55 µs.

## Result

Three processes of `experiments/tree-peers` on a quiet machine, each with three alternating runs. Updates per second:

| Process | Batch 1 | 100 | 10,000 |
|---|---|---|---|
| 1 | 135k against QMDB's 35k (3.8x) | 420k against 167k (2.5x) | 613k against 223k (2.75x) |
| 2 | 113k against 32k (3.6x) | 258k against 119k (2.16x) | 387k against 178k (2.17x) |
| 3 | 118k against 28k (4.2x) | 366k against 129k (2.8x) | 554k against 221k (2.5x) |

The host has fast and slow periods, and the slow ones cost this tree more than QMDB. `costs` and `shards --leaves 2000000` ran
alternately on both commits there. Medians of three, in µs before → after:

| Leaves per shard | Commit of 1 | Of 3 | Of 10 | Prove | Verify |
|---|---|---|---|---|---|
| 1,000 | 5.4 → 5.7 | 8.7 → 8.7 | 19.4 → 18.7 | 2.8 → 2.5 | 4.2 → 3.7 |
| 30,000 | 6.1 → 5.4 | 11.1 → 10.7 | 28.6 → 26.0 | 3.2 → 3.0 | 4.8 → 4.6 |
| 1 million | 6.5 → 6.3 | 13.1 → 12.9 | 32.6 → 32.2 | 3.7 → 3.5 | 6.6 → 5.6 |

These differences are within the noise, so the main job gains nothing. A small commit spends 27% on the first descent's dependent misses
and 27% on compressions that wait for each other. Single updates of one warm tree of 1 million leaves may be 6% slower: 5.1 → 5.4 µs
in the fast periods.

## Wrong guesses

- We expected size classes to save 16%. They saved 4 to 8%.
- Prefetches seemed to be dropped, because prefetched loads led the profile. Forcing the loads only moved part of the time.
- The previous entry rejected cancelling reference counts because a node retains versions. The store releases a version as soon as
  its successor settles.
- Size classes were at first undone by the free list: upper nodes are allocated first, and took the slots that the last batch had freed.
