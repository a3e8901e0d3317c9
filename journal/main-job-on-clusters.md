# The redesigned main job on separate machines

## The questions

Ticks, datagrams, quieter gossip and writers that leave slow machines were each measured in the simulator and on emulated machines. Neither has real tunnels, hosts that withhold
CPU time, or 3,000 processes. So:

1. On 60 real one-core servers, how far do they raise the rate at which every owner meets 250 ms, against the code before them on the same machines?
2. On 3,000 nodes, which owners still fail at 50,000 and 100,000 updates/s and why, does an overloaded lab recover, and what does the outage cost?

All builds were optimized without LTO. Tunnels use the machines' own cores, processors differ by up to a factor of two, and every figure is from **one run**. A refusal counts as at least 10 s.

## 60 servers

180 nodes and 16 two-core clients, with the layout of `docs/scale.md` and phases of 25 to 30 s. `f298388f` ran first, and `b2f8aabb` then on the same machines. The new code had the tick,
datagrams, the read path, gossip and moving writers, but not yet the clients' windows. Each cell is old / new.

| Updates/s | Owners within 250 ms | Put p50 | Put p99 | Get p99 | Median CPU % | Packets | Node CPU µs | Terms |
|---|---|---|---|---|---|---|---|---|
| 4,500 | 44 / 55 | 135 / 153 | 376 / 491 | 323 / 274 | 54 / 44 | 24.0 / 16.7 | 2,799 / 2,524 | 17 / 67 |
| 6,600 | 28 / 42 | 145 / 159 | 462 / 307 | 520 / 241 | 74 / 61 | 20.6 / 14.3 | 2,312 / 2,033 | 49 / 151 |
| 9,000 | 35 / 40 | 151 / 161 | 434 / 892 | 540 / 360 | 78 / 64 | 18.3 / 12.9 | 1,943 / 1,761 | 62 / 196 |
| 13,000 | 3 / 23 | 227 / 180 | 2,883 / 524 | 1,556 / 409 | 94 / 79 | 16.6 / 11.8 | 1,492 / 1,404 | 113 / 231 |

Packets fell by 30% and node CPU time by 6 to 12%. More owners pass at each rate, but all 60 at none, and the put p99 is worse at two of the four.

**Our mistake:** the script stopped the new code's pool when the plan ended, while its clients were still reading back. They reported 940 violations. The 320 that they listed were all
"unreadable after the run", so that run's final check is void, and its five refused puts may have the same cause. The old code's run had no violation.

## 3,000 nodes, even layout

`full-size.plan` with the code of `996f5dc0`, on the layout of [the earlier run](time-at-full-size.md), with 1,260 to 1,390 groups. The 40 clients had six or eight cores and five threads.

| Updates/s offered | 25,000 | 50,000 | 50,000, outage | 50,000, 10 s after the restart | 100,000 | 25,000, 5 s later |
|---|---|---|---|---|---|---|
| Owners within 250 ms (earlier run) | 35 (33) | 17 (3) | 0 | 4 | 0 | 8 |
| Put p50 / p99 | 145 / 2,293 (122 / 819) | 172 / timeout | 223 / timeout | 196 / timeout | 303 / timeout | 172 / timeout |
| Puts refused | 0.15% (0.16%) | 4.0% (13%) | 11% | 9.3% | 16% | 4.8% |
| Get / range p99 | 389 / 548 | 3,833 / 7,667 | timeout | 2,490 / 3,473 | timeout | 999 / 1,556 |
| Packets; node CPU µs | 20; 3,274 (29; 3,524) | 17; 2,406 (27; 2,706) | 23; 3,156 | 20; 2,849 | 16; 1,806 | 32; 5,525 |
| Median CPU % | 50 | 67 | 79 | 76 | 90 | 69 |
| Terms; seals | 1,541; 636 (207; 207) | 3,062; 1,088 | 5,694; 2,283 | 3,007; 3,549 | 3,036; 839 | 2,408; 3,636 |

- In the outage, 1.54% of the shards had no quorum, against a predicted 1.72%. But 10% of the puts **with** a quorum were refused. Packets per saved update rose by 37%; the goal is 25%.
- Evidence of the 54 forks that could be injected reached every lab within 4.4 s. The 60 tallies that were requested 10 s after the restart differed, and the slowest took 95 s.
- 37 clients found no violation in their own histories. Three exhausted their limit of 20,000 open files at the end, with one connection per thread and node, so **the joint check did not complete**.

## 3,000 nodes, machines by load

`full-size-rates.plan` on the same machines, with four threads per client and these options:

```sh
--sites 0:0,16:6,24:18,32:35   # and in --layout:
--lab-sites 0,6,18,35 --hosts-per-lab 26,26,20,16,15,13,12,12,11,11,10,10,9,9,9,9,8,8,9,8,8,8,8,8,8,7,7,7,7,7,7,6,6,6,6,6,5,5,5,5,5,5,5,5,4,4,4,4,4,4,4,4,4,3,3,3,3,3,3,3
```

| Updates/s offered | Owners within 250 ms | Put p50 | Puts refused | Packets; node CPU µs | Median CPU % | Terms |
|---|---|---|---|---|---|---|
| 50,000 | 11 | 163 | 6.6% | 16; 2,368 | 64 | 3,359 |
| 75,000 | 0 | 204 | 9.6% | 16; 2,126 | 82 | 7,367 |
| 100,000 | 0 | 335 | 15% | 16; 1,785 | 94 | 5,398 |

The joint check found no violation in 14.9 million operations. We expected this layout to rescue the busiest lab, and it did not. The run is also a poor test of that: five clients' splits missed their 80 s, and the
first two load phases had latencies of up to 60 s, so the pool entered the measured phases with a backlog. On the idle pool afterwards, `jesper status` took 7.5 and 9.0 s and failed once.
A new process took 481 to 627 ms for a put, and 308 to 401 ms for a get.

## What sets the tail now

1. **The busiest lab.** In the even layout its clients had 96% of the refusals at 50,000/s, and 56% in the outage. At 25,000/s its p99 was 4.8 s, while every other owner's was below 400 ms. Its 353 terms
   in those 30 s show writers moving among machines that are all busy. It had not recovered 20 s after the overload, so the [simulator's recovery](overload-collapse.md) does not hold at this size.
   Many failed reads say "the replica has no certificate" for one of a few sequence numbers, which suggests a stalled hot shard. Nobody has traced that.
2. **Too many moves.** Terms rose sevenfold at 25,000/s, and seals threefold. After the overload, 3,636 seals in 15 s raised the cost to 5,525 µs per update. A move costs most on exactly the machines that cause it.
   `970e773c`, which keeps a moved group longer, came after this build. Moves need a budget, and must stop when no machine has room.
3. **Starved clients.** Hosts withheld a median of 15 to 20% of these larger clients' time, and up to 69%. Four clients with over 50% had 23% of the outage's refusals. A client cannot tell its own delay from
   the pool's, so its window closes and it refuses its own calls. That is partly the benchmark's fault and partly the window's.
4. **The tick uses up the slack.** A healthy owner's p99 is 190 to 230 ms, and many failing ones have 260 to 330 ms. The tick costs about 40 ms of that for 10% fewer packets ([ticks](ticks.md)). A shorter one below
   65% CPU is untested.
5. **Capacity.** At 100,000/s the median server is 90% busy, with 16 packets and 1,800 µs per update. The goal needs about 10 and 900. Reads now cause most packets. Client write batches, which saved 7% in the simulator,
   are not merged.

## The questions for the third run

[Shorter ticks and deferred commits](put-tail.md), [fewer seals for a busy lab](busy-owner.md) and cheaper reads and outages each gained on at most 60 machines. Only the full size has 1,000 groups,
labs with 3 to 26 machines, and 500 hosts that pause independently. So:

1. Is there now a rate at which all 60 owners meet 250 ms on 3,000 nodes, with machines by load or with the even layout?
2. Does the outage still refuse puts that have a quorum, and does the pool recover from twice the peak?
3. What bounds 100,000 updates/s?

## The third run

Code of `45e78611`, on 460 servers and 40 six-core clients, by load and then with the even layout. Its [tables](#the-third-runs-tables) are below. Against the second run, on other machines:

| Updates/s and layout | Owners within 250 ms | Put p50 / p99 | Puts refused | Packets; node CPU µs |
|---|---|---|---|---|
| 25,000, even | 35 → 58 | 145 / 2,293 → 107 / 210 | 0.15% → 0 | 20; 3,274 → 21; 3,510 |
| 50,000, by load | 11 → 14 | 163 / timeout → 118 / 1,163 | 6.6% → 0.5% | 16; 2,368 → 17; 2,594 |
| 100,000, by load | 0 → 0 | 335 → 462 / timeout | 15% → **23%** | 16; 1,785 → 17; 1,909 |

The plans differ too: the rate now rises by at most 20% per 10 s, the phases are two to three times as long, and the 100,000/s followed the outage. So not all of the gain is the code's, and the last row is not a clean regression.

**1. No rate had all 60 owners within 250 ms.** At 25,000/s the two misses were 286 and 251 ms, of the busiest lab and of an owner whose client lost 30% of its time. At 15,000/s they were two of the smallest labs, whose
writers started 50 and 85 terms in that minute. A lower rate therefore does not help. The pool's p99 per 20 s at 50,000/s was timeout, 327, 360, 253 and 251 ms: it converges, but takes a minute.

**2. The outage still collapses,** although 360 nodes at the same load per machine had no refusal. The median server is 71% busy before it and 86% during it, which is above the point at which hosts throttle.
8.4% of the puts with a quorum were refused, by nearly every client. Most sampled errors were the clients' own shedding. Packets per saved update rose by 44%. The pool had not recovered 30 s after the restart, nor 20 s after the overload, when 50,000/s still had a p99 of a timeout.
One fork was still not resumed at the end; a manual `evidence resume` then succeeded at once. We did not find out why the load generator had missed it.

**3. What bounds the rate,** as shares of the servers' time:

| Updates/s | Nodes computing | Nodes in system calls | Outside the nodes | Withheld | Idle |
|---|---|---|---|---|---|
| 15,000 | 11 | 4 | 21 | 4 | 61 |
| 25,000 | 13 | 5 | 25 | 4 | 53 |
| 50,000 | 18 | 9 | 35 | 5 | 32 |
| 100,000 | 21 | 11 | 42 | 16 | 10 |

These are the least busy 90% of the servers, with the even layout in the first two rows. The time outside the nodes is mostly that of the tunnels, about 0.2 ms per packet.

- **The cost is mostly fixed.** 10,000 updates/s already took 380,000 packets a second and 39% of the median server, and 25,000/s took 530,000. With ticks of 32 ms, a commit holds 1.4 to 2 updates.
  The short tick bought the slack at half load, and uses the CPU time that an outage needs. Fewer groups that are active at once, or ticks that lengthen with the replicas' load and not only the writer's, are untested.
- **Moves do not stop.** Without any fault there were 2,379 terms in 90 s at 25,000/s, and 6,578 terms and 3,202 seals at 50,000/s. A seal costs about [0.2 s of CPU time](busy-owner.md), because every node of the lab and every directory node handles it.
- **By load, the smallest labs saturate first.** Their three or four machines have seven to nine nodes each and the same share of replicas per node, and were 100% busy in the outage. The choice of labs ignores load, so those replicas cannot leave.

## The questions for the release

A fourth run, with fewer commit packets, fewer moves and calmer timers, had 56 to 58 owners within 250 ms up to 50,000 updates/s, in phases of one minute. The misses were single incidents of different owners.
Nothing smaller has 500 hosts that pause independently. So, with the release's code and its default build:

1. Over the target's three minutes, what is the highest rate at which all 60 owners meet 250 ms, and does a second run repeat it?
2. What does the outage cost now, and what happens at 100,000 updates/s?
3. On 22 separate machines: do the promises hold through real power losses, and what does a bulk load do to the small puts?

## The release's runs

[The manual](../docs/reference/scale.md#3000-nodes) has the tables. Both runs used one set of machines and the default build.

**1. No rate had all 60 owners within 250 ms for three minutes.** We expected 30,000/s to pass and gave 40,000 even odds, from the fourth run's 56 to 58 owners. Instead 40,000 had 40 owners, and the 50,000 after it had 48.
The hosts withheld 8 to 11% of the servers' time, against 3% in the fourth run, and up to 57% of a client's. Within one phase of run A the pool's p99 per 20 s fell from 290 to 194 ms at a constant rate.
Owners failed by client: the four of one client had 548 to 663 ms, three of them with at most two terms. In run B at 25,000/s the only miss, 262 ms, was an owner of the most starved client.
Selecting clients by a probe of 20 s did little: two with 0 and 5% in the probe then lost 50 and 44%.

We cannot separate that from the code. After the fourth run, writers left slow machines sooner, to meet the simulator's 10 s, and terms at 50,000/s rose from 7 a second to 14 and 25.
A run of both thresholds on one set of machines would decide it.

**2. The collapses are gone, but the outage still misses its targets.**

| | Third run | Release, A and B |
|---|---|---|
| 50,000/s: put p99; refused; owners | 1,163; 0.5%; 14 | 239 and 247; 0; 48 and 40 |
| Packets; node CPU µs | 17; 2,594 | 14; 2,151 and 2,192 |
| Outage: puts with a quorum refused | 8.4% | 0.5% and 1.7% |
| Outage: further packets; evidence; complete tallies | 44%; 8.8 s; 15 | 16% and 15%; 2.2 and 3.9 s; 60 |
| 100,000/s: saved; refused | 76,800; 23% | 99,500; 0.5% |
| 50,000/s, from 5 s after that overload | timeout | No refusal, p99 933 ms |

The layouts and the number of clients differ too, so not all of that is the code's.

At 100,000/s the servers spend 22% in the nodes' own computing, 11% in their system calls and 36% outside them, with 13% withheld. With 11.6 packets and 1,561 µs per update against goals of 10 and 900,
the next steps would be one head per group, and a read with fewer than eight packets.

**3. On 22 machines** in two sites, the fault plan passed with the code of `44a9241c`: three single power losses, one of all 20 servers, and a partition between the sites, beside its own faults.
It recorded 31,609 saved puts and 45,326 gets with no violation, and detected all 16 falsified records. The plan had not run since nodes stopped formatting empty directories, and first needed `node replace-disk`.
A bulk load saturates those servers near 80 MB/s, and already at 19 MB/s the small puts' p99 is 1.6 times as long.

## The third run's tables

Release 0.5.0 at `45e78611`, on 460 one-core servers, with one run per layout. Latencies are in ms, and a refusal counts as 10 s.

| Layout | Offered updates/s | Seconds | Put p50 / p99 | Owners within 250 | Slowest owner | Puts refused | Get / range p99 | Median CPU | Packets; node CPU µs per update |
|---|---|---|---|---|---|---|---|---|---|
| Even | 15,000 | 60 | 104 / 178 | 58 of 60 | 299 | 0 | 210 / 249 | 39% | 27; 4,764 |
| | 25,000 | 90 | 107 / 210 | 58 | 286 | 0 | 243 / 274 | 48% | 21; 3,510 |
| | 35,000 | 40 | 114 / 352 | 43 | 770 | 0 | 356 / 442 | 56% | 18; 2,943 |
| By load | 25,000 | 60 | 107 / 200 | 57 | 430 | 0 | 245 / 278 | 50% | 22; 3,522 |
| | 50,000 | 90 | 118 / 1,163 | 14 | timeout | 0.5% | 1,130 / 1,703 | 71% | 17; 2,594 |
| | 50,000, with 10% of the nodes down, a retry storm and 60 forks | 25 | 196 / timeout | 0 | timeout | 9.4% | timeout | 86% | 25; 3,221 |
| | 50,000, from 10 s after their restart | 20 | 157 / timeout | 0 | timeout | 3.6% | timeout | 84% | 20; 2,732 |
| | 100,000, of which 76,800 were saved | 30 | 462 / timeout | 0 | timeout | 23% | timeout | 94% | 17; 1,909 |

**The bottleneck is the CPU time that packets cost outside the nodes,** which is more than the nodes' own. A rise of the rate also has a tail of its own for 20 to 30 s, while groups divide.
In the outage, 8.4% of the puts with a quorum were refused, evidence reached every lab within 8.8 s, and 15 of the 60 counts were complete.

The joint checks found no violation in 39 million operations. One forked shard had not been resumed at the end of the outage's run, so that lab's records were not read back.
On the idle pool, `jesper status` took 5.2 and 6.7 s, a new process's put 374 to 402 ms, and its get 295 to 418 ms. The fullest node held 8 to 12 times the mean, because shards this small count as equal for
[balancing](../docs/internals/reconfiguration.md#balancing).

Smaller pools of release 0.5.0, at the target's 17 to 18 updates/s per node, in four sites. No joint check found a violation.

| Pool | Method |
|---|---|
| 360 nodes | One run with 20 labs on 60 one-core servers, at 6,600 updates/s, with the outage phases of `full-size.plan` and 20 forks |
| 72 nodes | Three runs with 8 labs on [emulated machines](../docs/internals/benchmarks.md#a-wide-area-pool-on-one-machine) that shared eight cores of a busy host, and 60 forks |
| 48 nodes | The same, with two runs per plan, and one with loss |

```sh
python3 benchmarks/wide_area.py target/release outage --servers 8 --labs 8 --nodes-per-server 9 --rate 150
python3 benchmarks/wide_area.py target/release PLAN --servers 8 --labs 8 --nodes-per-server 6 --rate 100
```

In the outage, 10% of the nodes are down for 30 s, each task is resubmitted 5 to 10 times, and owners fork. Misses are bold.

| Target | 360 nodes | 72 nodes |
|---|---|---|
| No refusal on an unforked shard with a quorum | None | None |
| Their put p99 within 400 ms, from 5 s after the kill | 286 | 188 to 223 |
| At most 25% more packets per update | 12%, and 19% in the first 5 s | **28 to 37%** |
| Evidence at every lab within 5 s | 0.5 s | 0.5 s |
| A read with a [barrier](../docs/reference/reads.md#reads-of-other-labs) within three round trips, 240 ms: p50 / p99 | 190 / **450** | 165 to 174 / **251 to 278** |
| Every owner's put p99 within 250 ms, from 10 s after the restart | **14 of 20**; before the outage, 17 to 19 | 8, 8 and **4** of 8 |
| Equal and complete counts, requested 10 s after the restart | Within 2 s | Within 1 s |
| Shards without a quorum, against the prediction | 0.6%, against 1.25% | 0 to 2.5%, against 1.5% |

A forked shard resumes only once all its replicas are up.

| Plan | Target | 48 nodes |
|---|---|---|
| `site`: one site is cut off for 30 s | The other sites' puts within 400 ms, without a refusal | 188 and 196. Some tasks are refused, because their workers can be in that site |
| | Every owner within 250 ms, from 10 s after the heal | All |
| `steady --loss-percent 0.5` | Every owner within 400 ms | 196 |
| `rolling`: a lab restarts a node every 4 s | That owner within 500 ms, without a refusal | 290 and **884** |
| `growth`: from one shard per lab, with a thousandth of the size limits | Every owner within 250 ms, without a refusal | 221 and 219, after 10 s in which the connections open and the p99 is 390 |
