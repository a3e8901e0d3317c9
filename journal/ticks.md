# One tick per node

## The problem

On 3,000 nodes an update took 29 packets, 11 iterations, 2.3 fsyncs and 3,524 µs of node CPU time ([time-at-full-size](time-at-full-size.md)). A commit held 1.8 updates.
Each replica group had its own clock, which ticked after one or two thirds of the certification latency, so 23 to 43 times a second. A second mechanism spaced commits on contended machines.

A model's prototype with a fixed tick of 100 ms had saved 18 to 30% of the packets, 18 to 34% of the node CPU time and half the fsyncs, for 27 ms at the median. Its 30 ms client batches
saved another 7% of the packets, for 15 ms. Lazy certificates saved 2%, and cost gets 10 to 25 ms.

**The limit.** A put needs one round trip of 84 ms. Waiting for a tick adds up to one interval, and the p99 of 250 ms must leave room for slow machines. So 11 ticks a second is about the least.
A group's tick is 10 packets, counted twice, and about 16 wake-ups. With 1,000 groups and 100,000 updates a second that is 2.2 packets, 0.66 fsyncs and 1.8 iterations per update.
A read's four exchanges add 4 packets and 2 iterations, and the write and its answer 0.3 to 2 packets. Ten packets are therefore possible only without bare acknowledgements.

## The design

`commit_clock.rs` has one clock per node. It replaces the groups' clocks and `commit_pacer.rs`.

| Rule | Reason |
|---|---|
| One tick in flight, for at most 96 ms | It needs no measure of the load: an idle node has nothing in flight. At 80 ms the certificates, and the acknowledgements of the receipts, ride on the next tick |
| A grace period of a twentieth of the latency, which ends once as many writes have arrived as were answered | Without it, the first of N sequential callers would take the tick, and the others need two round trips. Eight callers now need at most 8 ms more than one |
| 32 ms on an idle machine | A caller that needs over 4 ms for its next write misses the grace period. We first gave an idle *writer* credit for four early ticks, which does nothing for such a steady caller |
| Three ticks in flight below a latency of 24 ms | See the failure below |
| A certificate for a waiting read waits up to 5 ms for the tick | Hot shards otherwise send two packets per replica and tick |
| Shards that wait for the tick leave the dirty set | Every flush had advanced them. Not measured alone |

## Measurements

`benchmarks/wide_area.py` with 8 one-core servers of 6 nodes and a shortened plan (12 s measured), two pools at a time on a quiet 32-core machine. The tick had the idle credit and no rule for
near groups, which matter little at this load. Every joint check passed. Each run also had 26 to 117 seals, mostly of the balancer, which explain much of the spread and of the worst owner's p99.

| Updates/s per server | Variant | Packets | Node CPU µs | Iterations | fsyncs | Put p50 | Put p99 | Worst owner's p99 |
|---|---|---|---|---|---|---|---|---|
| 217 | Before | 18.2, 17.1, 15.1 | 1,879, 1,566, 1,488 | 8.5, 8.2, 7.3 | 1.74, 1.59, 1.29 | 109 | 159, 153, 155 | 192, 204, 176 |
| | **The tick** | 15.5, 15.6, 14.0 | 1,574, 1,533, 1,306 | 7.0, 7.2, 6.5 | 1.17, 1.20, 0.94 | 131 | 182, 202, 200 | 215, 245, 286 |
| | with at most 80 ms | 16.4 | 1,519 | 7.1 | 1.17 | 126 | 186 | 227 |
| | with client batches | 13.6 | 1,279 | 6.0 | 0.96 | 133 | 190 | 217 |
| | with 8 ms between iterations | 13.9 | 1,309 | 3.8 | 0.88 | 147 | 260 | 319 |
| | without parity | 13.0 | 1,252 | 6.0 | 0.79 | 131 | 192 | 212 |
| 500 | Before | 11.3 | 1,088 | 4.7 | 0.80 | 120 | 194 | 356 |
| | The tick | 10.4 | 1,001 | 4.2 | 0.58 | 145 | 223 | 299 |
| | with client batches | 9.6 | 934 | 3.8 | 0.53 | 147 | 215 | 249 |
| | with 8 ms between iterations | 9.4 | 871 | 1.8 | 0.43 | 165 | 294 | 356 |
| | with the adaptive sleep on one core, in two settings | 10.2, 9.7 | 951, 909 | 4.1, 3.9 | 0.56, 0.50 | 146 | 219, 235 | 266, 311 |

**The tick alone saves about 10% of the packets and of the CPU time, and 28% of the fsyncs. It costs 22 ms at the median and about 40 ms at the p99.** That is less than the prototype's gain.
One pair on a shared machine, with 0 and 6 seals, gave 15.9 against 13.4 packets, 2,447 against 1,607 µs and 1.51 against 0.87 fsyncs, with a p99 of 174 against 192 ms.
Whether the gain outweighs the lost slack on slow machines needs a run at full size. It did not, so the long tick now [begins at a higher load](put-tail.md#the-tick).

A limit of 80 ms ends just before the certificates arrive, so we kept 96 ms; one run cannot separate the two.

## What failed

- **Sleeping between iterations.** It halves the iterations, but saves only about 13% of the CPU time and adds 65 ms to the p99, because a put passes several sleeps. An iteration that does little costs little.
  The sleep of `batching.rs` therefore stays limited to machines with several contended cores. We did not replace its control law.
- **One tick in flight on one machine.** The members then work in turn. Puts a second on 32 shards of one owner, in three alternating runs:

  | Callers | Before | One tick in flight |
  |---|---|---|
  | 1 | 555, 455, 517 | 506, 501, 512 |
  | 16 | 5,234, 4,067, 5,314 | 4,316, 3,892, 4,282 |
  | 1,024 | 72,006, 65,748, 75,689 | 53,232, 56,768, 67,808 |

  Near groups therefore overlap their ticks again. The main job at 25,000 updates a second did not change: 678, 658 and 668 µs before, and 663, 659 and 667 µs after.
- **Pacing near quorums by distance.** Without declared sites, about a tenth of the groups have three near replicas and commit almost every write alone. Pacing them by the fourth replica's
  latency would slow a closed-loop client on a two-site pool tenfold, so we did not build it. Declaring sites removes such groups.

## `put_many` over many shards

Each commit costs a client with a state directory one durable watermark file. In the given order, 4,096 writes in flight put about four into each commit of a thousand shards.
`put_many` and `delete_many` now start their items in runs of 256 neighbouring keys, and spread the runs over the key range, so that large batches still use many writers.

| `benchmarks/many_shards.py`, puts a second | One shard | Shards of at most 64 of the 50,000 records | Ratio |
|---|---|---|---|
| Before; two further runs exceeded their 35 s | 66,493 | 4,620 | 0.07 |
| After | 69,810, 64,015, 62,766 | 37,851, 38,842, 37,057 | 0.54 to 0.61 |

We did not profile the rest. Independent puts still pay for a file per shard and commit; one log of watermarks per process would remove that, but changes a stored format.

## The profile

Before the change, no function had 5% of the nodes' samples. The disk thread had 19%, and the core thread's largest parts were tokio and the protocol with about 8% each, and signatures with 6%.

The disk thread opened, read, checked and decoded the last parity stripe at each sync. It now keeps the stripe in memory and only writes it. That gain is not measured alone; omitting parity
altogether was within the spread above. Writing it once a second would save the rest, but a hole punch or a compaction could then race with a late update and leave a purged value in the parity.

**One head per group is not the next thing to build.** The prototype's emulation saved 29% of the node CPU time and 7% of the packets. At full size the nodes are about 36% of a machine's busy time,
so that is about 14% of it, for new proofs, certificates, splits and failover. Reads cause more packets and wake-ups
than commits do now, and the busiest lab's machines are bound by the costs per write. Build it if a run at full size shows the writers' and replicas' own computing as the limit.
