# Deferred syncs

## The problem

A profile of 60 one-core servers at 6,600 updates/s gave the disk path 16 of a typical machine's 60 busy points: 6 for the disk thread and 10 for the kernel's workers. That is about 1 ms per fsync,
and an update took 1.3 to 2.7 of them. The nodes' own figures miss the kernel's part, so [ticks](ticks.md) had found only 19% of the node CPU time there.

**The limit.** A certificate needs the writer and three replicas. With four sites, the writer and about a quarter of the replicas are in one site, and their receipts wait 80 ms for the others'.
Those are 2.25 of six syncs per tick, or 37%. A node syncs about 18 times a second for distant writers, so about half of them can join such a sync within 40 ms, and some join each other.

## Options

| Option | Result |
|---|---|
| Sleep between iterations, or between syncs | It delays the distant receipts too: 65 ms at the p99 ([ticks](ticks.md)) |
| Align all writers' ticks | It needs synchronized clocks |
| A replica measures its own slack | It cannot. The certificate follows the commit by one round trip on a near and on a distant replica |
| Declared sites | Two sites can be 1 ms apart |
| **The writer grants delays, from the latencies that it already measures** | Chosen. Five bytes per commit |

| Rule | Reason |
|---|---|
| The quorum's latency is the third lowest of the replicas' *minimums*, with 0 for an unmeasured one | A mean rises after a stall, and a pool in one site would then delay its next commits |
| The delay is half of that | The other half covers a slow fsync or a stalled machine |
| Only a replica whose *recent* latency is below a quarter gets it | Samples exclude the granted delay, so an early sync makes a replica look nearer. A delay in proportion to the slack would grow until none is left |
| Each node subtracts twice its recent fsync latency | Slow disks would otherwise look like distance |
| One statement without a delay starts the sync | Promises and other owners' receipts never wait |

## Measurements

`jesper-sim load --seconds 4`, one seed, per saved update:

| Options | fsyncs | Signatures | Iterations | Put p50 / p99, ms |
|---|---|---|---|---|
| `--labs 12 --nodes-per-lab 6 --rate 2400`, before | 1.74 | 1.98 | 8.6 | 107 / 145 |
| After | 1.31 | 1.58 | 8.3 | 107 / 140 |
| `--labs 24 --nodes-per-lab 3 --rate 3600 --packet-us 72`, before | 1.01 | 1.14 | 6.4 | 129 / 175 |
| After | 0.78 | 0.93 | 6.3 | 128 / 174 |

Iterations hardly fall, because a delay that meets no other sync ends with a timer's wake-up.

| Real processes, fsyncs per update | Before | After |
|---|---|---|
| 60 one-core servers at 6,600 updates/s, with short ticks and 2.9 replayed commits per update. Separate runs on other machines, with other changes | 1.93 to 2.19 | 1.50 to 1.56 |
| Two `benchmarks/wide_area.py` pools at once on a saturated host and one disk, twice | 1.28, 1.39 | 1.18, 1.42 |
| The same on a less busy host, once. The put p99 was 219 and 215 ms | 1.48 | 1.31 |

The second row had a put p99 of about 400 ms, and 21 or 22 groups before against 22 and 29 after. Slow fsyncs turn the deferral off, as intended, which probably explains that it shows no gain.
Packets and node CPU time did not change measurably in those three pairs; the saving is mostly the kernel's.
