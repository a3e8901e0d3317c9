# The packets of commits and of background work

The author is a model. On 3,000 nodes, a fit over the servers gave 0.2 ms of CPU time per packet and 0.6 ms per fsync, and hosts throttle a machine from about 75% busy.

## The questions for 60 machines

On one machine a packet costs a few µs, and no host throttles a busy machine. So only rented machines can answer:

1. How much of a machine's CPU time does each way to send fewer commits save, and what does it cost the owners' p99?
2. What keeps an idle pool's machines 20 to 30% busy?

The pool had 20 labs of 18 nodes on 60 one-core servers, with machines by load, four sites that are 80 ms apart, and 189 groups. A [diagnostic build](../experiments/packet-accounting/README.md)
without LTO changed its variant every 20 s, three times in turn. Tunnels use the machines' cores, and processors differ by up to a factor of two. The joint checks found no violation in 9.3 million operations.

## The packets by kind

Datagrams and TCP writes per second of nodes and clients, at 5,400 updates/s with the earlier code. TCP's own acknowledgements are not counted.

| First frame | Packets | Share |
|---|---|---|
| Votes and pages, with their requests | 26,600 | 42% |
| Commits and receipts | 21,600 | 34% |
| Writes and their answers | 8,800 | 14% |
| Certificates and their requests | 2,000 | 3% |
| Tasks | 1,000 | 2% |
| Bare acknowledgements | 700 | 1% |
| Reports, pings and audits | 580, 480 and 530 | 3% |

**The idle pool's machines were 7.7% busy,** of which the nodes took 4.1. A machine without nodes takes about 2. The earlier 20 to 30% were the phases in which a run splits shards and opens its connections.
An idle node sends six packets a second, a quarter of them for audits. So background work was not worth cutting: reports every 16.5 s instead of 4.5 s changed nothing measurable.

## Fewer commit packets

At 8,400 updates/s, which loads the servers about as 50,000 load 460. Each row includes those above it, and each cell has the three phases. CPU excludes withheld time.

| Variant | Packets/s, thousands | fsyncs/s, thousands | CPU % at the 90th percentile | Put p50 | Put p99 | Get p99 | Owners within 250 ms, of 20 |
|---|---|---|---|---|---|---|---|
| Before: one busy replica deferred, for 200 ms or 24 KiB | 126, 131, 131 | 11.3, 11.0, 11.7 | 77, 80, 80 | 116, 123, 115 | 376, 425, 266 | 299, 352, 286 | 12, 11, 13 |
| Always one, for 500 ms or 100 KiB | 125, 130, 136 | 11.2, 10.9, 11.3 | 76, 80, 78 | 117, 121, 116 | 307, 315, 262 | 266, 323, 290 | 11, 9, 12 |
| Two, with a hedge | 115, 119, 125 | 9.7, 9.7, 10.0 | 71, 76, 76 | 117, 117, 118 | 294, 282, 270 | 266, 274, 311 | 12, 14, 15 |
| **The tick counts from its first write** | 111, 113, 116 | 8.8, 8.9, 9.2 | 71, 72, 72 | 122, 119, 119 | 327, 227, 221 | 258, 247, 247 | 12, 16, 17 |
| Busy from 64% instead of 78% | 113, 117, 116 | 8.9, 9.1, 9.3 | 75, 75, 75 | 124, 121, 120 | 270, 286, 249 | 278, 294, 241 | 11, 14, 16 |

**The chosen row saves 12% of the packets, 21% of the fsyncs and 7 points of CPU on the busier machines.** At 5,400/s, the tick alone saved 5% of the packets and 9% of the fsyncs for 6 ms at the median,
and two deferred replicas alone 8% and 16% for 1 ms. Only groups with a replica near the writer deferred in that run.

| Rule | Reason |
|---|---|
| A batch leaves once a certificate takes 20 ms, or a quarter, longer than usual | Without a spare replica, any stall would otherwise delay puts until the batch |
| A replica whose receipt is 40 ms late is deferred first | Its latency is known only after its stall, so every commit of a second waited for its hedge. `stall_one_machine_per_lab` then had a p99 of 252 ms in one of eight seeds. No rented machine has run this rule |
| Busy replicas come next, then slow ones, in steps of 20 ms | The work leaves the machines that hosts throttle, and jitter does not change the selection |
| Otherwise the last two, and readers ask the first three for pages | A deferred replica's vote counts like any other, but its page is outdated for a hot key, which costs a round trip |
| The commit that ends a batch is timed | A replica that was slow once would otherwise stay deferred |
| A near quorum defers only a busy replica, as before | Its readers would meet outdated pages, and its round trips are too short for the hedge |
| An idle machine's tick still counts from the previous tick | Sequential callers that are out of phase would each wait 32 ms |

**Cost.** For up to 500 ms, a saved write can have only the four copies that its certificate names. That was always the guarantee, but it used to be rare.

## Wrong guesses

- **One deferred replica would save a fifth of the commits' packets.** It saved 1 to 2% of all packets. Busy replicas were deferred already, and 24 KiB is only ten updates of a hot group.
- **An earlier busy flag would spare the right machines.** It raised the CPU time of the busier ones, probably because with most machines busy the flag tells readers nothing.
- **Ticks that follow the replicas' load** were not built. They add latency for exactly the owners whose replicas are slow, and in an outage the writers are as busy as their replicas.

## The questions for 3,000 nodes

Only the full size has 1,000 groups with mostly few writes, and 60 owners that must all pass.

1. With these changes, fewer moves and at least five machines per lab, which of 30,000, 40,000 and 50,000 updates/s has every owner within 250 ms?
2. Does the outage at the peak still refuse puts that have a quorum?

## The run on 3,000 nodes

One run of `5983e105` with this change, but without the rule for late receipts, on 460 one-core servers. It also had other changes to moves, reads and outages, and another layout, so **the gain is not this change's alone.**
Of 40 six-core clients, we used the 26 from which the hosts withheld the least time in a test of 20 s, because five starved clients had caused 9 of the 17 misses of the earlier run at 35,000/s.

```sh
--threads 6 --sites 0:0,8:7,14:20,20:37   # and in --layout:
--lab-sites 0,7,20,37 --hosts-per-lab 24,18,15,14,13,12,12,11,11,10,10,9,9,9,9,8,8,8,8,8,8,8,7,7,7,7,7,7,7,7,6,6,6,6,6,6,6,6,6,6,6,6,5,5,5,5,5,5,5,5,5,5,5,5,5,5,5,5,5,5
```

| Updates/s, 60 s each | Owners within 250 ms | Slowest owner | Put p50 / p99 | Get / range p99 | Median CPU | Packets; fsyncs per update |
|---|---|---|---|---|---|---|
| 30,000 | 58 | 266 | 116 / 174 | 227 / 253 | 43% | 16.8; 1.39 |
| 40,000 | 58 | 282 | 117 / 178 | 243 / 262 | 50% | 15.3; 1.20 |
| 50,000 | 56 | 286 | 119 / 206 | 247 / 286 | 56% | 14.1; 1.06 |
| 50,000, the earlier run by load, 90 s | 14 | timeout | 118 / 1,163 | 1,130 / 1,703 | 71% | 17; 1.29 |

1. **No measured phase had all 60 owners within 250 ms.** The 35 s before the first and the 25 s before the third had. The eight misses were eight different owners, so single incidents now set the tail, not the rate.
2. In the outage at 50,000/s, 0.4% of the puts with a quorum were refused, against 8.4%. Two servers' tunnels were also broken then. From 10 s after the restart none was refused, and 48 owners met 250 ms.

The joint check found no violation in 24 million operations. Three clients' splits missed their 100 s, and four labs' preloads were slow; we did not find out why.

## A slower handover

A cheaper writer settles at a lower CPU utilization, so `slow_down_writer_machine` no longer saturated its machine. It now slows the machine 75 instead of 60 times and checks that premise, with the same limits.
In 2 of 24 seeds the machine settles at 92%, and its groups have not left after 10 s. The earlier code and scenario passed all 24.

A reviewer, also a model, accepted the new premise and fixed the balancer. `slow_down_one_machine_per_lab` had missed its 10 s in 4 of 16 seeds even before these changes.

| Cause | Change | Seeds that pass |
|---|---|---|
| A machine's second group waited 5 s for the first departure to settle | It stops waiting after 0.5 s of late puts | `slow_down_one_machine_per_lab`: 12 of 16, then 40 of 40 with both changes |
| At 93% the mean needed 8 s to count as slow, and 2 s more had to pass | Those 2 s are waived once the unaveraged delay has been high for 5.5 s. With 5 s, groups left machines that were saturated in turn | `slow_down_writer_machine`: 90 of 100, then 200 of 200. At the earlier slowdown, which gives 90% CPU: 1 of 24, then 46 of 48 |

The [load with steal episodes](needless-moves.md) at 55% started 59, 109 and 110 terms before, and 36, 92 and 123 with the variant of 5 s.
