# One owner with 30 million records

## Problem

One owner must take 50,000 updates a second with concurrent proved ranges at a p99 of 50 ms, through splits, checkpoints
and compaction. With only 1 million records the p99 was 327 ms. A write needs about four event loop rounds and one
fsync, so the target allows no round much longer than 10 ms and no timer on a write's path.

## Stalls

| Stall | Found by | Change | Its own gain |
|---|---|---|---|
| A move or a standby refresh exported four pages of 1 MiB in one round, about 14,000 small records, and the receiver imported them in one | Reading the code | A page has at most 512 items, a flush exports about one page, and admission charges an import per item. The window stays 4 MiB | Not isolated |
| At a writer handover, a candidate whose first source was behind waited 100 ms to ask another. Replicas that had promised, and so rejected the last commits, waited 150 ms to fetch them | A log of every campaign message under load | A fetch that made progress is followed at once. A replica fetches from the signer of the term start at once | Seeds of `hand_over_under_load` (eight handovers each) in which no put takes 100 ms: 0 of 60 before, 17 of 20 after |
| The deposed writer's clients tried the next node, which held their writes for up to 100 ms while it probed | The trace of a failing seed | They try the first other node in rendezvous order | 60 of 60 |
| An import looked up each key in the old tree with serial cache misses, and a checkpoint iterated in the same way | `perf` | `get_many` per proof; subtree prefetching (`tree.md`) | The import was not isolated; iteration takes 95 ns a leaf instead of 216 |

The page limit has a cost: 16 pages in transit hold 8,192 small records, so an index crosses an 80 ms round trip at no
more than 100,000 records a second, down from about 175,000. Both are computed, not measured.

## Results

On a quiet 32-core machine with six labs; `docs/performance.md` has the command. One run each, without a refusal or a
violation. Checkpoint I/O left the commit path, and the allocator and the warm-up changed, in the same period, so the
rows do not isolate the changes above.

| Records | Nodes per lab | Seconds | Put p50 / p99 / maximum | Range p99 | Seals / terms / checkpoints / compactions |
|---|---|---|---|---|---|
| 27 million, before the handover changes | 4 | 60 | 17 / 74 / 695 ms | 60 ms | 22 / 8 / 5 / 26 |
| 1.5 million | 4 | 15 | 13 / 40 / 82 ms | 41 ms | 31 / 6 / 22 / 60 |
| 1.5 million | 6 | 15 | 17 / 34 / 63 ms | 33 ms | 25 / 4 / 38 / 96 |
| 1.5 million | 8 | 15 | 19 / 41 / 87 ms | 31 ms | 28 / 7 / 53 / 118 |
| 30 million | 6, the best of the three | 60 | 23 / 53 / 108 ms | 44 ms | 17 / 7 / 5 / 2 |

The target is missed by 3 ms. No long stall remains: the worst second has a p99 of 66 ms. Nodes and clients use 22 of
the 32 virtual CPUs, and the median rises to 36 ms in some seconds. The likely cause, not confirmed, is that nodes then
wait for a CPU and lengthen their rounds.

Later changes for the main job raised the p99 to 85 ms. With commit epochs, twelve generator threads instead of 60, and polls half as
long, it was 45.6 ms (one run; not separated). With fixed settings on 3 million records, epochs of 7 to 15 ms gave 33 to 59 ms, 30 ms gave
52, and none gave 92 to 96. The pacer therefore needs more contention for long epochs while the machine has idle time.

## What failed

- **The first run never ended.** The history checker used one thread per owner. It now partitions by key, and the final
  listing runs per shard.
- **A least commit interval of 8 ms, or a least round of 2 ms.** On the shared machine the p99 was 174 and 115 ms against
  114 ms without, which is within its noise. Neither was kept or tried on the quiet machine.
- **We expected seals to be the main stall.** The log showed 1 to 21 ms from a seal to its announcement.
- **The nodes probably lacked the huge pages that the tree asks for.** By its source, mimalloc without huge pages disables
  them for the whole process. We noticed only as jemalloc replaced it.

## Open

- A stored record of 32 bytes takes about 300 bytes with its checkpoint entry, on five replicas, the writer and the
  standby. The run fills 76 GB.
- The end of an import logs eight bytes per record in one step.
- The page cache held every segment. A miss blocks the node's main thread.
