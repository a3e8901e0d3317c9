# Why an outage collapsed a pool that was 70% busy

## The problem

On 3,000 nodes at 50,000 updates/s, an outage of a tenth refused 8.4% of the puts that had a quorum, and the pool had not recovered 30 s after the restart
([the run](main-job-on-clusters.md#the-third-run)). **We first blamed the clients' pool window.** It caused only about 7% of the sampled refusals in the outage. Most came from the windows of groups whose quorum needed a saturated machine.

The 75 servers that had no idle time in the outage did half the work with half as many packets more. These are their means per second:

| | Before | Outage | 10 to 30 s after the restart |
|---|---|---|---|
| Packets | 2,047 | 3,122 | 2,711 |
| Replayed commits | 378 | 202 | 232 |
| Datagrams sent | 726 | 386 | 399 |
| Writes to TCP | 88 | 247 | 193 |
| Fallbacks to TCP | 4 | 36 | 12 |

Nodes that did not answer their sample are missing from the last four rows. One such machine also explains two other misses. A replica on it answered nothing for over a minute, so one fork could not resume, and the load generator
gave up after 30 s; it now retries before it reads back. The incomplete tallies that we read lacked a shard whose quorum needed that replica or another silent one.

## Reproduction

Neither the simulator, which has no transport, nor the emulated machines, whose packets were free, collapsed. `--packet-time-us` now gives each emulated server one queue of up to 2 s for all its packets:

```sh
python3 benchmarks/wide_area.py target/release outage --servers 8 --labs 8 --nodes-per-server 9 --rate 150 --packet-time-us 300
```

At 300 µs the servers are 55% busy before the outage, and at 380 µs 70%. Each run kills other nodes, and all shared a busy host. No joint check found a violation.

## Three causes

| Cause | Change |
|---|---|
| A datagram that was 60 ms late counted as lost. Its connection moved to TCP for up to 64 s, where each exchange has a third packet. A write that took over 200 ms also needed four datagrams instead of two | Replies measure the time in queues, and both timers [follow it](../docs/internals/transport.md#datagrams). Most connections are too quiet to measure, so they also follow their endpoint's mean |
| Each fork's flood cost every node 18 packets, about half of the increase on the unsaturated servers (computed) | Only the first fork of a burst is flooded through the pool. The others go through the directory nodes, and from them in one message per second |
| Waiting shards repeat their probes and comparisons every 0.3 to 0.4 s, and each comparison makes writers confirm receipts | Reports echo the probe's time, and a shard asks a slow peer once per three round trips. A writer does not probe while certificates arrive |

At 300 µs, each row includes those above it:

| Code | Packets per update: before, outage, return | Put p99 in the outage, ms | Puts refused in the outage; in the 25 s after it | Owners within 250 ms, 10 s after it |
|---|---|---|---|---|
| Before | 12.0, 18.4, 61.6 | timeout | 1,627; 9,510 | 0 of 8 |
| Before, again | 11.6, 15.4, 23.1 | 540 | 0; 2,924 | 0 |
| Adaptive timers | 12.3, 17.2, 17.1 | 258 | 0; 0 | 8 |
| Bursts of evidence, and the clients' limits below | 11.9, 14.2, 17.8 | 202 | 0; 0 | 8 |
| Paced probes, and other changes to packets and moves | 12.1, 16.6, 18.5 | 227 | 0; 0 | 8 |
| The same, again | 12.4, 15.1, 16.1 | 176 | 0; 0 | 8 |

At 380 µs, the code without paced probes still collapsed. A throwaway counter gave the received frames per server and second, with an outage of 20 s, in the 10 to 20 s after the restart:

| | Before the outage | Without pacing | With it |
|---|---|---|---|
| Commits and receipts | 850 | 264 | 762 |
| Probes and reports | 29 | 452 | 138 |
| Pings, pongs and positions | 18 | 224 | 75 |
| Comparisons and confirmations | 0 | 146 | 135 |
| TCP segments, in and out | 249 | 1,304 | 639 |
| Puts saved, of 11,900 | | 2,715 | 11,068 |
| Puts with a quorum that were refused in the outage, of 17,000 | | 8,398 | 1,781 |

**So at 70% this pool still refuses puts,** but it drains afterwards. The kill and the restart each add 30 to 50% more packets for several seconds: new connections, resubmitted tasks, state transfers and barrier reads.

## The clients' limits

The pool window now follows the median vote instead of the mean, which a third of the votes could raise above the target. The lowest write limit is shared among the limited groups, not among all, so a process with one slow group keeps 16 writes in flight instead of 2.
Both have unit tests, and were not timed alone.

## Other checks

With 0.5% loss, every owner's put p99 stayed within 239 ms. In the plan `overload` on 24 nodes, a slowed lab was offered 3,650 updates/s and saved about 1,100. No other lab's p99 exceeded 282 ms, and its own last refusal came
within 5 s of the end. That run did not measure the lab's capacity.

On 3,000 nodes, with everything but the paced probes and with other changes to packets and moves, 0.4% of the outage's puts with a quorum were refused. Nearly all sampled refusals concerned shards that also had a replica on one machine
that had been saturated since the preload. Packets rose by 18%, evidence took at most 2.4 s, and all 60 tallies were complete and equal.

On 32 cores, a start without a warm-up closed the busiest lab's pool window for 10 s. That had [another cause](bugs/dial-convoy.md).

With every directory node cut off, summaries brought each fork of a burst to all other nodes of 200 within 9 s.

## Options that lost

| Option | Verdict |
|---|---|
| A writer waits 3 s more for replicas that have only timed out | It changed nothing in the simulator, where it never applied. On real processes it ran only together with a slower retransmission. Not kept |
| Only the writer backs off | The outage improved, and the return did not: 1,696 puts saved in the table above. Replicas send most probes then |
| Take writes out of the pool window | Not built. Their target of 1 s would displace the reads' 150 ms |
| Subtract the writer's commit latency from a write's | Not built. It would spare groups with a slow replica, but then nothing relieves that replica |
| A client answers a resubmitted task from its memory | Not built. The retry storm would no longer reach the pool |
| Evidence once a second over the pool's neighbours | An estimated 21 packets a second per node instead of 50, against 12 through the directory nodes |

## Traffic and the pool's size

`jesper-sim scale --nodes-per-lab N`, with 60 labs, one seed, and without paced probes. These are the mean and maximum packets that a node sends per second.

| Phase | 300 nodes | 3,000 nodes |
|---|---|---|
| Splits and moves | 37; 102 | 13; 78 |
| Load | 7.1; 44 | 5.0; 95 |
| A tenth down | 20; 66 | 8.9; 101 |
| Their restart | 10; 51 | 7.7; 91 |
| 60 forks at once | 5.8; 13 | 3.8; 13 |

The busiest node under load writes for the busiest owner, whose rate grows with the pool. No event adds more to it on the larger pool. Every node held all evidence after 1.0 and 1.1 s.
