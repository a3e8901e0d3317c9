# Where the slowest puts spend their time

The author is a model. Unless stated otherwise, figures are from 60 rented one-core servers and 16 two-core clients in four sites that are 80 ms apart, with builds without LTO.
Tunnels use the machines' own cores, and processors differ by up to a factor of two. No joint check found a violation.

## The questions for 60 machines

Emulated machines have no hypervisor that withholds CPU time and no tunnels, and on them every owner meets 250 ms. On rented ones, 5 to 20 of 60 owners failed at half load. So:

1. In which stage, and on which machine, do those owners' puts above 250 ms wait?
2. What does the length of the tick cost and save there, and do writer moves help or hurt?
3. With three machines per lab, as the smallest labs of the full pool have, what does each change gain?
4. Do the gains hold against the earlier code on the same machines, through an outage, and with five times the groups?

A [diagnostic build](../experiments/put-trace/README.md) returns each stage's time with the reply, and changes its settings every 20 s, so variants alternate on one running pool.
A real-time process on each machine recorded when the whole machine paused.

## What the traces showed

A usual put at 6,600 updates/s took 80 ms of distance, **40 ms for the tick**, 12 ms in the load generator, 17 ms in three queues for a CPU, and 3 ms for the third replica's fsync.
The late puts of the failing owners, each owner weighted equally, in the six phases at that rate:

| Largest delay | Share of the late puts |
|---|---|
| The writer's machine: paused, or its queue for the request or the receipts | 35 to 85% |
| The client's machine: paused, or its queue | 2 to 45% |
| A replica's machine | 4 to 10% |
| The tick | 0 to 11% |
| A handover or seal | 0 to 10% |
| fsync, the client's windows | Not among the eight largest in any phase |

Machines pause for two reasons:

- **The host limits a machine's CPU time per 100 ms,** probably including its own work for the machine's packets and disk. From about 75% busy, a machine paused for about 20 ms of every 100:
  988 of one machine's 1,023 pauses ended in the same tenth of that period. With the withheld time it then reads 90 to 100% busy. The busiest labs' machines reach this at about 800 updates/s each.
- **Other tenants** took 30 to 70% of a machine's time for 10 to 60 s, with pauses of up to 200 ms. That hit a few of the 76 machines at any time, clients too.

The writer's own measurements predict late puts well. Below 60% CPU 0.2% were late, from 75% with a wake delay below 2 ms 0.3%, and with one of 4 to 6 ms 6 to 12%.

## The tick

Two pools of 60 labs on the same machines, with and without writer moves. Each cell lists the phases of 20 s.

| Updates/s | Longest tick, ms | Owners within 250 ms, with moves | Without moves | Put p50 | Median CPU % | Packets |
|---|---|---|---|---|---|---|
| 4,500 | 96 | 46 | 47 | 144 | 50 | 17 |
| | 32 | 52 | 54 | 111 | 53 | 21 |
| 6,600 | 96 | 48, 50 | 46, 38 | 151 | 57 | 15 |
| | 56 | 52 | 44 | 131 | 61 | 17 |
| | 32 | 50, 53 | 57, 46 | 117 | 64 | 19 |
| | 16 | 53 | 46 | 110 | 70 | 21 |
| 9,000 | 96 | 40 | 41 | 160 | 64 | 13 |
| | 56 | 45 | 46 | 138 | 72 | 15 |
| | 32 | 45, 34 | 41, 49 | 136 | 80 | 17 |

A short tick gives most owners slack, but costs every replica CPU time, and pushes the busiest labs' machines over the host's limit. At 9,000/s, 15% of the busiest lab's puts were late with 96 ms,
and 23 to 50% with 32 ms. **The tick is now 32 ms up to 65% CPU, and rises to 96 ms at 100%.** We did not build a tick that follows the latency budget: it would shorten on a saturated machine, and add to the load.

Writer moves gained about five owners at 6,600/s, which is within the spread. Most labs of this layout have one machine or share one, so their writers cannot move.

## Deferred commits

A machine of the busiest lab probably spends half of its time as other labs' replica. Every short tick of an idle writer costs it a packet each way, a wake-up and an fsync, although a certificate needs only three of five replicas.
A busy replica therefore tells its writers, and each sends its commits to the busiest one in batches of 200 ms. Readers avoid it by the same flag, so its lag rarely costs them a round trip.

20 labs with three machines of six nodes each, on one pool:

| Variant | 6,600/s: owners within 250 ms | The worst owner's p99 | Put p50 | Packets | 9,000/s: owners | The worst owner's p99 |
|---|---|---|---|---|---|---|
| Before | 15, 20 | 372, 233 | 137 | 14.2 | 17, 17 | 335, 393 |
| The new tick | 19, 18 | 548, 352 | 112 | 17.4 | 18, 17 | 348, 397 |
| **With deferred commits** | 20, 20 | 221, 204 | 111 | 16.4 | 15, 19, 19 | 1,654, 282, 364 |
| Also moves after 0.5 s, and a stay of 8 s | 20, 20 | 200, 215 | 112 | 16.1 | 14, 17, 16 | timeout, 294, 311 |

Quicker moves gained nothing, so we kept 2 s and 30 s. Deferring two replicas was not tried, because every pause of the other three would then delay a put.

## Moves that made things worse

The timeout in the last row came at the step to 9,000/s, and the 1,654 ms in the phase after it. The busiest lab's three machines were about 90% busy, and divided a group. One then reached 99%, and moved a group to one at 84%, because that halved the
expected delay. The target's puts then took 6 s, and 1,519 were refused. Near saturation the estimate is too steep for a ratio. So now:

- A target must not become slow, unless the writer's machine wakes four times as late as the target's delay.
- Below a delay of 32 ms, a machine gives up one group per 5 s, the time that its load needs to show the change.

Neither rule's gain was measured alone. A handover's slowest put took 260 to 490 ms (median 330) in 100 handovers, so it makes about 0.1 s of one group's puts late. An owner's budget is 1.8 s in three minutes, so we left the handover's two round trips alone.

## Against the earlier code

Three pools of those 20 labs ran in this order on one set of machines, without tracing, once each. The new builds also [defer near members' fsyncs](deferred-syncs.md). Each cell is at 6,600 updates/s for 60 s / at 9,000 for 40 s.

| Build | Owners within 250 ms | The worst owner's p99 | Put p50 | Put p99 | Packets | Node CPU µs | Terms |
|---|---|---|---|---|---|---|---|
| `50a367f5`, new | 17 / 14 | 307 / 679 | 116 / 122 | 212 / 270 | 15.5 / 14.0 | 2,431 / 2,032 | 138 / 168 |
| `b0ea7ba8`, old | 12 / 13 | 606 / 364 | 147 / 151 | 282 / 270 | 13.9 / 12.7 | 2,230 / 1,915 | 420 / 145 |
| `28badc56`, new, with three client machines replaced | 19 / 17 | 479 / 454 | 111 / 119 | 208 / 274 | 15.6 / 14.0 | 2,447 / 2,064 | 103 / 175 |

**No run had all owners within 250 ms for a minute,** and at 9,000/s the p99 did not improve. The median put gained about 30 ms, for 11% more packets and 6 to 10% more node CPU time. Hosts withheld more time during the old build's first minute than during the others.

- In the first run at 6,600/s, all three failing owners had a client machine from which the host withheld over half of the time. One of them also had a second client, and there its p99 was 194 ms instead of 286.
  Three such machines stayed slow through both runs, so we replaced them. `summarize.py` now prints each client's withheld time beside its owners' p99.
- In the third run, the second busiest lab failed. Its writers moved six times, four of them to a machine that was 70% busy but lost 20 to 30% to its host. We did not trace whether that machine or the moves caused its late puts.
- That run ended with 10% of the nodes down, a retry storm and 20 forks. From 5 s after the kill, none of 162,116 puts with a quorum was refused, and the p99 of all puts was 307 ms. From 10 to 25 s after the restart, only 14 owners met 250 ms.

## Many groups

With 600 groups instead of 160, which is 1.7 per node, like 5,000 groups on 3,000 nodes, `28badc56` needed 20 to 28% more packets and 14 to 18% more node CPU time. 16 owners met 250 ms at 4,500 updates/s, and 11 at 6,600, for 30 s each.
4,500/s then loaded the median machine as 6,600 did with 160 groups, so even disks cost about a third of the rate.

The simulator's [bulk load](../experiments/replica-balance/README.md) still reaches the goal of 1.5 times the mean: 1.46 to 1.48 in three seeds, at the first check below that limit.

## Wrong guesses

- **Handovers, lost datagrams and late routes** were suspects. Stale routes mattered only in the first 10 s of load. One datagram in 1,600 fell back to TCP, probably after a pause and not a loss.
- **"All replicas up" as the condition for deferring.** The table above has that rule. A paused replica is not down, so the rule now asks for recent messages.
- **One threshold for slow replicas.** Once busy replicas sent notices too, we let the writer wait for 5 s of slow reports. A stalling machine's reports fade between its stalls, so its replica never moved.
