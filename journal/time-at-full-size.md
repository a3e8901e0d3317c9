# Where the time goes on 3,000 nodes

## The question

Every start is now unverified, replicas renew leases, other labs' reads can need a barrier, and a term needs four replicas. One machine cannot show
whether those rules add traffic or refusals at 3,000 nodes. The last run of that size also measured only how busy the machines were, not with what.
So, before any speed work: on 3,000 nodes, how do the machines spend their time, what do requests wait for, and why are the slowest owners slowest?

## The run

One run of `scripts/scale/full-size.plan`, with the product code of `fe80f8ac`, in a release build. 60 labs of 20 to 80 nodes ran on 460 one-core servers, with 40 four-core
clients, in four sites 80 ms apart. 500 machines were the most that were available, not the brief's 1,000. The pool had 12,540 shards in about 1,000 groups, and
1 million preloaded records of 2 KiB. The network's tunnels use the servers' own cores, and processors differ by up to a factor of two. A refusal counts as at least 10 s.

**The limit.** A put needs one round trip between sites, one within a site and one fsync: about 84 ms. The estimated floors of an update, with its share of reads and tasks, are
140 µs of node CPU time and 5.5 packets at 72 µs each, or 536 µs. The hosts left about 410 of the 460 cores, which could thus carry about 770,000 updates/s if the load were even.

| Updates/s offered | 5,000 | 12,500 | 25,000 | 50,000 | 25,000, with the outage |
|---|---|---|---|---|---|
| Seconds | 15 | 30 | 40 | 30 | 40 |
| Put p50 / p99, ms (limit 84) | 113 / 450 | 113 / 360 | 122 / 819 | 200 / timeout | 206 / timeout |
| p99 of the median owner / the 54th / the slowest | | 206 / 606 / 1,130 | 235 / 524 / 4,259 | 835 / timeout / timeout | 6,356 / timeout / timeout |
| Owners within 250 ms | 16 | 37 | 33 | 3 | 0 |
| Puts refused | 0 | 0 | 0.16% | 13% | 20% |
| Get / range p99, ms | 251 / 385 | 251 / 335 | 290 / 401 | 4,653 / timeout | timeout |
| Packets; node CPU µs per saved update (limits 5.5; 140) | 72; 10,290 | 38; 5,218 | 29; 3,524 | 27; 2,706 | 64; 5,813 |
| Iterations; fsyncs per saved update | 30; 5.1 | 16; 3.1 | 11; 2.3 | 7.2; 1.5 | 13; 2.6 |
| Terms | 6 | 62 | 207 | 1,744 | 2,609 |
| **Least busy 90% of the servers, % of their time** | | | | | |
| Nodes computing | 8 | 9 | 13 | 16 | 17 |
| Nodes in system calls, for sockets and the log | 3 | 4 | 6 | 9 | 8 |
| Outside the nodes: tunnels, interrupts, the sampling script | 16 | 20 | 26 | 35 | 36 |
| Withheld by the host | 6 | 7 | 8 | 11 | 12 |
| Idle during disk I/O | 1 | 2 | 2 | 1 | 1 |
| Idle, waiting for requests and receipts | 66 | 57 | 46 | 28 | 26 |
| Mean ms: write at its writer / commit to receipt / fsync | 108 / 62 / 1.3 | 102 / 61 / 1.4 | 104 / 63 / 1.7 | 191 / 84 / 2.5 | 193 / 100 / 2.2 |
| **Busiest 10%** | | | | | |
| Nodes / outside them / withheld / idle | 15 / 21 / 38 / 23 | 20 / 26 / 34 / 19 | 25 / 33 / 30 / 11 | 30 / 44 / 25 / 1 | 28 / 44 / 27 / 0 |
| Mean ms: write at its writer / commit to receipt / fsync | 135 / 80 / 5.2 | 134 / 80 / 5.0 | 156 / 81 / 5.0 | 483 / 182 / 6.5 | 547 / 210 / 6.6 |
| Failing owners, and those with a writer's machine at least 85% busy | | 23, 13 | 27, 17 | 57, 55 | 60, 60 |

The first column is the first load after the preload, with cold routes. The phases that have an end:

| Phase | Half of the clients had finished | 90% | All |
|---|---|---|---|
| Splitting into 12,540 shards | 18.8 s | 35.7 s | 42.5 s |
| Preloading 1 million records | 12.0 s | 21.6 s | 27.2 s |
| Fetching routes and connecting | 10.8 s | 12.8 s | 28.0 s |

The joint check found no violation in 10,438,235 operations. Evidence of all 60 forks reached every lab within 7.1 s. 20 s after the restart, 53 of 60 tallies were complete.
They counted 202,711 to 202,796, while refused tasks were still being repeated. In the end 202,781 tasks were accepted and 15 stayed refused, so no tally exceeded their sum.

## Why the last ones were last

- **Up to 25,000/s: slower machines.** At 12,500/s the five slowest owners were offered only 34 to 88 updates/s. Each had a writer on a machine from which the host withheld 46 to 62%.
  The writers stayed there, while the median server was 42% busy. Ten failing owners had no writer's machine above 85%; this table does not show their cause.
- **From 25,000/s: more work.** The busiest lab gets a quarter of the updates on 13 cores. It had all 1,584 refusals at 25,000/s, and 82% of those at 50,000/s.
- **That lab then never recovered.** Back at 25,000/s, its machines stayed 100% busy for the remaining 95 s, and saved little of the 6,300 updates/s that were offered. They had saved
  them before the overload. It had 96% of the refusals in the next 20 s, and 82% of those in the outage. So the last column measures this collapse too, not only the outage.
- **The outage: busy machines everywhere.** Packets per second rose by about three quarters, and the communicating pairs of machines from 35,700 to 56,400.

The disk is never the limit, and the nodes' own computing is the smaller part of the busy time: more goes to sending. A line through the first and third columns puts the nodes' fixed cost at
about 42 cores, or half of their CPU time at 25,000/s. Nobody has yet profiled that part at this size.

## Against release 0.4.1

A model ran 0.4.1 once on the same layout, on other machines and with a slightly different plan.

| | 0.4.1 | Now |
|---|---|---|
| 25,000/s: owners within 250 ms; put p99; refused | 34; 356 ms; 0 | 33; 819 ms; 0.16% |
| 25,000/s: packets; node CPU µs; terms | 32; 3,555; 713 | 29; 3,524; 207 |
| 50,000/s: owners within 250 ms; puts refused | 4; 1.0% | 3; 13% |
| Outage: puts refused; packets | 2.4%; 57 | 20%; 64 |

Leases and barriers add no visible cost per update in steady load. **The overload is much worse, and one run cannot say why.** The busiest lab's machines may have been slower, or the new
rules may make a collapse last: a takeover now needs four reachable replicas, which a saturated machine rarely sees, and other labs' reads can add barrier commits to a writer that is already behind.
Neither is established. Replay an overloaded owner on both releases with `benchmarks/wide_area.py` before anything else.

## What follows

1. Make an overloaded lab recover, and find out whether this release made that worse.
2. Move writers off slow machines. That alone decides most failing owners below 25,000/s.
3. Send fewer packets, and cut the nodes' fixed cost.

The plan should also put the outage before the overload, so that each is measured alone.
