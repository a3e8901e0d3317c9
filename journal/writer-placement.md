# Where writers run, and when they change

The author is a model. Figures are from the simulator unless they say otherwise.

## The problem

On 3,000 nodes ([time-at-full-size](time-at-full-size.md)), only 37 of 60 owners had a put p99 within 250 ms at 12,500 updates/s, while the median machine was 42% busy.

- **Writers stayed on slow machines.** The five slowest owners had 34 to 88 updates/s, and each a writer on a machine from which the host withheld 46 to 62%. Delegation needed 30 updates/s per node and
  75% CPU, and moved one shard per 4 s. 21 of the 30 active writers on saturated machines were below that rate.
- **Writers flapped:** 713 terms in 45 s without a fault, and 1,744 at 50,000/s. A successor took all shards of a stalled node, which retook them as soon as it answered.
  A prototype that only delayed the failback cut 468 terms to 59, and the p99 from 1,278 to 245 ms. One that also delegated whole groups cut a slow machine's p99 from 516 to 182 ms, after 30 s.

**The limit.** A put needs 84 ms. A handover stops a shard for two round trips, the promises and their confirmations, so its slowest write takes about 250 ms. One handover per
group and half a minute therefore stays below an owner's p99, and one per few seconds does not.

## Who knows the writer

| Option | For | Against |
|---|---|---|
| The prototype's: per-shard delegation with a 60 s lease | No new state | A renewal per shard every 2 s. Only the first node knows the delegate. A group can end up on several writers, which multiplies its packets |
| The last head's signer stays while it lives | Durable for free | Every other node learns it per shard, through chains of redirects. A group change needs a separate handover |
| A coordinator per lab | Sees all loads | Reports from every node also when all is well, and one more failover |
| **A table of group, epoch and node, sent to the whole lab** | The shard code only asks for the preferred writer, as before. A healthy lab sends nothing | A restarted or cut-off node has an old table |

Only the last was built. Against old tables, pings compare hashes, and a candidate asks the last writer before it deposes it. The table also carries each moved group's rate, so
the nodes of a slow machine do not all select the same target, without further messages.

Clients now remember the writer per group. Per shard, an owner with 34 updates/s on 200 shards would keep sending first writes to the stalled node for a long time.

## What counts as slow

CPU utilization misses a host that pauses a half-idle machine. The event loop therefore measures how late it wakes, and the expected delay is that plus `1.5 ms * u / (1 - u)` at utilization `u`.
The constants are estimates: 8 ms is reached at 84% alone, or at 70% with 5 ms of lateness.

| Not used | Why |
|---|---|
| The round trip of pings | It includes both machines, and the wait for a tick |
| The loop's own long iterations | They follow the group to its next machine. So one saturated node on an otherwise idle machine is relieved only by dividing its groups |
| The fsync time | Four replicas certify without the writer's disk, and a sync of 3 s already causes a takeover |
| Steal time and the run-queue wait | Both make the loop wake late, as does a stopped process, which neither shows |

## Results

Twelve labs of four one-core machines, 160 updates/s over four owners. Each cell has the range of the owners' put p99 over two seeds, in ms, before the node-wide commit clock. No put was refused.

| Event | First seconds | Afterwards | Limit |
|---|---|---|---|
| One machine per lab stalls 1.5 s of every 4 s | 1,175 to 1,569 for 15 s | 135 to 138, and no term | 250 |
| It runs for 20 ms of every 60 (one seed) | 181 to 240 for 15 s | 139 to 141, and no term | 250 |
| 10% of the nodes are killed | 175 to 495 for 5 s | 137 to 139 | 400 |
| They return | | 134 to 138, and no owner's term for 25 s | 250 |
| A site is cut off: the other sites; all, 10 s after the heal | 135 to 138 | 131 to 138 | 400; 250 |
| The busiest lab restarts a node every 3 s | | 320 and 410, at most 958 | 500 |
| The same, with a stopping writer that serves until it is deposed | | 145 and 139, at most 531 | 500 |

Only the last row isolates one change. The gains of the claim, the departure and the client's shared writer were not measured separately.

`jesper-sim --count 3 load --fault stall --labs 8 --nodes-per-lab 8 --nodes-per-machine 2 --rate 100 --seconds 60` includes the first stalls. The new build also has the node-wide commit clock.

| Build | Put p99, ms | The worst owner's | Terms |
|---|---|---|---|
| b2f8aabb | 2,204; 2,243; 2,220 | 2,864; 2,899; 2,501 | 519; 350; 379 |
| This change | 157; 168; 116 | 734; 1,037; 171 | 12; 8; 8 |

**Real processes confirm only a part.** `benchmarks/wide_area.py` ran once per plan, with 8 labs of two machines at 400 updates/s, on eight shared cores of a busy host. No joint check found a violation.

| Plan | Result |
|---|---|
| `rolling` | No refusal, and all 8 owners within 250 ms |
| `site` | The 6 owners of the other sites within 250 ms during the cut, and all 8 from 10 s after the heal. In those 10 s the p99 was 1,310 ms, and only 3 owners met 250 |
| `stall`, shortened | No term from 15 s after the first stall, but **only 3 of 8 owners within 250 ms**, and a p99 of 1,638 ms |

In that plan half of all machines stall at the same moment, so half of the groups need a replica move. The machines were also 95% busy before the fault, which suppresses those moves. That is the likely cause, and it is not established.

On 60 rented machines at 9,000 updates/s, 40 of 60 owners met the p99. Groups left a machine 81 times in that run, and those of one lab went back and forth every 15 to 20 s, because its two machines were slow in turn.
Below 32 ms a group that has moved therefore now stays for 30 s, doubling with each move. Also waiting 5 s before the first move missed the 10 s on a saturated machine. That has not been measured on such machines.

## Slow replicas

With one slow machine in eight, 1.6% of the groups have three slow replicas, so about 16 of 1,000. Every certificate then waits for one of them, and moving the writer does not help.
A slow replica therefore tells its writers, and with three such notices the writer moves one replica to that lab's other candidate node. It waits as long as the copy would take, so a large group does not move for a short slowdown.

This fails if the other candidates of all three are slow too. With two machines of three nodes per lab, as in `benchmarks/wide_area.py`, that should leave about 6% of the groups slow. Moving the group to other labs would help, and is not built.

## Groups

Groups now divide for reads, by the second highest rate that replicas report, and no longer for updates while every machine that the writer asked is slow. The gain of neither was measured.

After a bulk load into 507 shards in 67 or 68 groups on 48 nodes, the fullest node held 1.37 and 1.36 times the mean in two seeds ([the scenario](../experiments/replica-balance/README.md)). That is 1.4 groups per node, like 4,600 groups on 3,000 nodes.
The other side is only modelled: with 32 full shards per group, 33,000 shards form 1,160 groups, and the fullest node holds 2.1 times the mean instead of 1.3. Groups still grow to that size only while their writer's machine is at least 50% busy.

The full-size runs had about 1,000 groups, where the rule gives 600. The likely cause is that nodes underestimate the number of owners during the first splits. `split --groups` now sets the count.

## Wrong guesses

- **A claim at every failover.** The first node of a starting lab would have kept all its groups for a minute. Now only a group with writes is claimed.
- **A writer that is down needs no question.** After a partition the first node still considered its successor down, and deposed it. With that fixed, 7 of 12 seeds still failed, on a late report of a broken connection, and then 2 of 100, on an answer from before that report.
- **Two smoothings of the utilization in a row** took the whole 10 s on a machine that went from idle to saturated.
- **One long pause counted like repeated stalls** on an idle node, whose few samples each have a large weight.

## Review

A model that did not write this reviewed it. It found no way for another lab to assign or stall a writer, or to move more than one replica per lab and day, to that lab's other candidate.
The test of a writer change during a slow upload had relied on the immediate failback. It now drains the writer's node, and sends 18 MiB for 16 MiB.
With a paused writer instead, it sent 26 to 28 MiB. The likely cause is that socket buffers fill first, and that chunks queued for a silent node are not withdrawn.
