# Overload and fair shares

[overload-collapse](overload-collapse.md) has since replaced the write windows, and changed the pool window.

## Problem

A node processed all input in arrival order, so one lab's burst delayed every other lab. Offered 60,000 updates a second,
a pool of 60 labs saved 59,000 in the first second and 3,500 in the tenth.

## Decision

`docs/architecture.md` has the rules. The reasons:

- **Shares are per round, not a weighted fair queue per item.** The core does its work in one flush per round, so the order
  within a round changes nobody's latency. Only the round's length does.
- **Commits are delayed, not refused.** A late receipt slows the owner's writer and then its clients, with no new message. A
  dropped commit costs a catch-up, so it is the last resort.
- **Receipts have their own class.** Otherwise a bursting lab's receipts for other owners would wait behind its commits.
- **Most shedding happens in the client.** Refusing a vote or a 1 KiB write costs a node nearly as much as receiving it.
- **The window's queue is first in, first out.** The earlier polling favoured new writes, which can starve a closed loop.
  Order alone would start every write just before its deadline, so a write is refused after half its timeout.

## Steps

`run peak --labs 60 --shards 2000 --preload 120000 --timeout 4s`, 10 to 16 s, one run each. Unless a row says quiet, other
work took a varying part of the machine, and equal runs differed by up to a factor of two.

| Change | Before | After |
|---|---|---|
| Ordered window and probes per node, 60,000/s | not measured | 9,100 and 12,300 puts/s; latencies of up to 19 s with a 4 s timeout |
| Node shares, immediate refusals, a higher priority for the generator, and a commit interval per node (only together) | 12,300 puts/s | 34,800 |
| No backtrace per refused operation, 80,000/s of 128 bytes | 19,700 puts/s | 44,400 |
| Hard limit on a contended machine; other labs' update p99 before and in a burst of 100,000/s | 541 and 1,589 ms (quiet, 25,000/s) | 219 and 524 ms (20,000/s of 256 bytes, limit 20%) |
| No probe of a writer that reported overload; terms started | 425 (quiet, 90,000/s) | 3 to 70 (100,000/s of 128 bytes) |
| Later and fewer probes for late receipts and certificates; bytes that the nodes sent | 9.3 and 10.0 GB | 8.0 GB; no gain in goodput was visible in the noise |

The limit was then raised to 25%, because the busiest node of the main job needs about 14% by the same estimates.

## Wrong guesses

- That the pool collapsed. At first the generator did: ten threads among 120 busy nodes got too little CPU, and with
  `RUST_BACKTRACE` set every refusal took a global lock. Latencies above the timeout showed it.
- That fair shares within each node suffice. On one machine no replica was saturated, so the burst got 70,000 writes a
  second and took the other nodes' cores and disk.

## The first result

Both targets were missed. At 100,000 updates a second the pool saved 66% of its best rate, falling to 17,000 a second, with
788 failovers. A burst raised the other labs' p99 1.9 to 15.6 times. Reads had no window and displaced writes, and the write
windows throttled the hot shards most, whose updates are the cheapest.

## One window for all operations

A window per shard would not bind for reads, since a lab has few open per shard. We had rejected one per client because a slow
owner would throttle all reads. The delay of each read's *first* vote avoids that, since it rises only if three members are late.

A paced rate was considered and not built: a window limits the queue by itself, and a rate only integrates it. Additive
increase was not built either. It converges to equal windows, which would take most from the busiest owner.

The target delay, changed every 8 s within one run at 70,000 updates of 256 bytes a second, on a shared machine:

| Target | Median operations in flight per lab | Saved a second |
|---|---|---|
| 60 ms | 300 | 55,000 |
| 35 ms | 220 | 35,000 once settled |
| 22 ms | 195 | 33,000 |

Batches grow with the queues, so a low target costs goodput. With 100 ms and a floor of 32, some light labs timed out at
the pool's capacity while others were fine. The values are now 150 ms and 256.

| Failure | Cause and remedy |
|---|---|
| The first version hardly bound: it answered 98% of the reads and saved 24% of the busiest owner's updates | We suspected the base round trip, which could rise by 10 ms a second and so absorb a steady queue. With 0.5 ms the window binds. A delay that persists at the floor resets the base |
| Halving the write window per round trip saved nothing in a test with four times the capacity | It shrank too slowly. It now falls at once to the measured rate times 500 ms |
| Shedding stopped whenever a batch of replies emptied the queue | It now lasts 2 s. At 100,000 a second offered: 56,100 to 61,600 puts a second and 4.7 to 3.9 GB in the generator, one run each |
| Some labs were served 20% and others 100% | Their generator threads held two labs each and started operations 1 to 2 s late. With a thread per lab, the put p99 at the capacity fell from 3.3 to 1.5 s, one run each |

Failovers at 100,000 a second fell from 788 to 23, so we did not lengthen the failure detector's timeouts.

## The burst

Much of the other labs' tail was the generator's: its threads ran at a high priority and stalled the nodes on their cores. That
was changed separately, so the figures before and after do not isolate the product's changes.

A lower hard limit than a quarter of the time was tried and not kept. Shared machine, one run each:

| Base rate | Limit | Others' update p99, before / in the burst | Burst updates saved a second |
|---|---|---|---|
| 40,000 | 25% | 242 / 303 ms | 22,000 |
| 40,000 | 16% from half contention | 225 / 279 ms | 13,600 |
| 10,000 | 25% | 95 / 139 ms (about 55 ms in the last seconds before) | 47,000 |
| 10,000 | 16% from a quarter of the contention | 48 / 113 ms | 23,700 |

On a lightly loaded machine, any use of the spare cores lengthens every node's rounds. Halving the burst did not bring
the ratio below 2, and the latency stays below that of the main job.

## Large values

A bulk load collapsed on saturated machines (`scaling.md`). We reproduced it with 18 nodes on one core beside eight busy loops:
`run uniform --labs 6 --nodes-per-lab 3 --owners 1 --shards 24 --value-size 200000 --concurrency 160`, 1,449 puts. A writer's eight
shards allowed 256 values in flight, so no window bound. Attempts took over 4 s, went to the next node too, and caused failovers.
Large values now also pass a window per writer. Three runs each, side by side:

| | Before | After |
|---|---|---|
| Saved, MB/s | 9.2 / 7.6 / 6.1 | 15.9 / 16.4 / 15.5 |
| Sent by the client, for 290 MB of values | 555 / 578 / 874 MB | 306 / 298 / 294 MB |
| Refused puts | 79 / 169 / 253 | 0 |
| Terms started | 31 / 37 / 51 | 0 |
