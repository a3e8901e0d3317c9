# Reads outside the page cache

## Problem

Every read was a `pread` on the core thread. All benchmarks fitted in memory, so nothing showed the cost.

Setup: six nodes, each on ext4 on a loop device over a FUSE file that serves one request per 2 ms. `benchmarks/cold_reads.py` offers
1,750 gets and 20 puts a second for 10 s. The cache is evicted instead of limited, and about 5% of the gets hit it. The machine was shared,
at load averages of 18 to 108. Each p99 rests on 200 puts.

| Version | Put p99 alone, then with gets, in ms | Gets a second | Get p50 in ms |
|---|---|---|---|
| Blocking reads | 18→295, 24→217, 18→512, 120→145 | 1,722–1,747 | 62–186 |
| Reader threads, depth 2 to 8 by a target of 10 ms | 24→59 | 1,747 | 17 |
| Depth 1 to 8, 3 ms | 61→37, 26→28, 31→38 | 1,570–1,745 | 20–983 |
| Depth 2 to 8, 3 ms | 16→29, 17→32, 21→48 | 1,725–1,748 | 14–19 |
| **The same, and one less while the log syncs** | 14→23, 14→18, 13→19 | 1,664–1,740 | 21–93 |

With the fourth row, puts that overwrite cold keys had 55→99 ms. Twice the get rate gave 1,742 gets a second and 40→154 ms.
The nodes' CPU time doubled, from 4 s to 8 or 10 s, which is 0.25 ms more per cold get.

## Choices

- **The reader only fills the page cache.** Returning the bytes needs a cache of our own, which compaction and repairs must invalidate. The price
  is that a page can be evicted before the retry. A second miss therefore blocks, which also keeps read errors in one place.
- **Retry or prefetch.** A get or a page of a transfer can be repeated. A replay cannot: an unfinished one stores its head as unlogged and forwards
  it. Commits and audits therefore wait in a queue until a prefetch has finished.
- **`cachestat` before `RWF_NOWAIT`.** Recent kernels start the device's read even when they return `EAGAIN`, which would bypass the labs' turns.
  CPU per cached read of 2.5 KB, in four rounds: `pread` 1.7–2.2 µs, `preadv2` 1.8–2.0, with `cachestat` 2.2–2.9. So it runs only after a recent miss.
- **`io_uring`** was not built. Containers often forbid it, and 16 threads suffice for such disks.

## Wrong guesses

- That a cgroup limit of 500 reads a second would show the problem. It is a token bucket, so below the cap each read is fast, and the
  blocking version had a put p99 of 6.6→6.9 ms.
- That one read in flight is best for a serial disk. The disk then idles for a round of the core thread after each read.
