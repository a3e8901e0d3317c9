# What an outage costs the running nodes

The author is a model. All runs shared a host whose load average was 50 to 200.

## The problem

On 3,000 nodes ([main-job-on-clusters](main-job-on-clusters.md)), an outage of 10% caused 5,694 terms and 2,283 seals, and the restart 3,549 more seals. Packets per update rose by 37%.
The tallies that were requested 10 s later differed, and the slowest took 95 s. An outage should cause one term per shard whose writer is down, and no seal.

A throwaway scenario ran the same events in the simulator: 16 labs of 18 nodes, six per one-core machine, 108 updates/s per machine, 1,000 shards in 69 groups, and 60 µs per packet. It has no tasks.
It classified each seal by its parent and successor, and counted each kind of message. A run took six minutes, so each column is one run, and other changes lie between them.

| | Before | Before, 25 µs per packet | After |
|---|---|---|---|
| Seals in the 8 s before the kill | 62 | 34 | 166 |
| Seals during the outage | 46 | 86 | 0 |
| Terms during the outage | 68 | 146 | 137, for 101 shards without their writer and 60 forks |
| Reads with a barrier, p50 / p90 | 204 / 279 ms | 213 / 322 ms | 167 / 245 ms |

No put or get on an unforked shard with a quorum was refused during any outage. So the protocol does not explain the cluster's 10% of refusals; they need its saturated machines.

## Seals

**Every seal during an outage was a move within a lab, and none repaired anything.** Those that we traced came from balancing by bytes, which had three ways to act at the worst time:

| Cause | Change |
|---|---|
| The small slack applies as soon as a machine is under 50% busy, so all nodes start together after an overload. A restarted node has it at once, with a median of four samples | The large slack lasts for a minute after that, after a restart, while a co-replica is down, and after a node of the lab has failed or returned |
| A node repeats a request that the writer refuses as the second of the day, every 4 s. Only the writer's memory holds that record, so its successor granted it 4 s after the failover | A writer refuses such requests in the minute after a failover |

With only the first change, 2 of 24 seeds of `kill_random_tenth_while_owner_forks` had seals, and with both, none of 40. We had guessed that failed replicas were being replaced, but `repair_grace_ms` prevents that.

**Not explained:** without any fault, at a median CPU utilization of 31 to 34%, one run had 560 terms and 831 moves in 15 s, and the last one 79 and 166 in 8 s.
Those terms are writers that leave slow machines. A move's copies may make the other nodes of a machine wake late, and so cause the next move.

## Terms

A resumption takes one term, or two if another node than the preferred writer gets the request. A shard without a quorum can take two when its first writer returns together with the quorum, because that node
and its successor campaign at once. The scenario allows exactly that.

## Packets

The increase of 37% reproduces on 72 real processes at the same rate per node (`docs/reference/scale.md`). The kernel's counters of one run, per second and for all servers:

| Phase | UDP | TCP | Failed dials |
|---|---|---|---|
| Before, with the kill at its end | 14,100 | 3,300 | 62 |
| The outage and the retry storm | 14,600 | 3,900 | 125 |
| The same with 2.4 forks a second | 17,400 | 3,000 | 124 |

**The forks' evidence is most of it:** about 18 packets per fork and node, or a fifth of the main job's. Each item crosses all three edges per node in both directions, and a change starts a round of checksums.
Dead nodes cost little, because a request between two dials fails without a packet. The simulator counts those requests, 1.35 packets per update, so its scenario counts only running nodes.
After the restart, leases, head comparisons and receipt confirmations took about 0.1 packets per update each, and the nodes' CPU time rose by 10 to 20% for 10 s.

| Option, not built | Estimate | Against |
|---|---|---|
| Forward evidence at most once a second | Half of its packets | About 2 s more on 3,000 nodes, where it already took 4.4 of the 5 s |
| Flood on two rings, and leave the third to the checksums | A third | Twelve hops instead of eight |
| Wait briefly, and skip the neighbours that have sent the item | Nothing | A lone datagram gets an empty reply anyway |

## Read barriers

A barrier waited for the node's tick, up to 96 ms, and a key that changed meanwhile needs a third round trip. Without that wait, 1,000 reads of one shard caused 146 barriers, against a limit of 120.
The wait now ends 32 ms after the shard's previous barrier, and only while the writer finds two replicas down. That costs up to 0.5 packets per update in the simulator, because such a barrier shares none with other shards.

About 1% of those reads still took 0.7 to 1 s. The barrier showed a newer change than the page, but the client expected each retry on a dead replica to complete the older page's quorum, and retries on two of them overlap.
It now requests the newer page without counting on failed replicas. The figures above are from before this fix.
Another read took 888 ms, in seed 5 of 12: it tried the two dead replicas nine times, because they had fewer failures than the writer, which was refusing requests for another shard.
A replica that a read has found unreachable now ranks after the writer.

## Tallies

We did not reproduce the 95 s. By reading, a standby scanned once an hour, so a failover started from the first receipt. Every restarted directory node also recounted from its own cache, a standby's too.
Those scans have the lowest priority, on machines that were 76 to 100% busy. Directory nodes now copy each other's counts and cursors every 5 s, so no scan starts more than 25 s behind.

| Option | Verdict |
|---|---|
| Standbys scan as often as the first node | Three times the tallies' cost |
| A higher priority for a requested scan | It leaves the backlog unbounded |
| **Copy within the lab** | Chosen. A lab already trusts its own nodes' tiers |

## Tasks

A profile of 1,000 tasks a second among 30 labs had 2.2 ms per task: 42% in the nodes' main threads, 32% in the job threads, 12% in sandboxes and tallies' checks, and 5% in disk threads. No function had 5%,
and curve arithmetic had 19% in all. **Nothing was gained.** The task p50 rose from 38 to 66 ms on one machine when receipts began to wait up to 100 ms for their batch. That stays, because it saves an estimated 45% of their commits against 50 ms.

## Growth

`grow_from_one_shard` failed in 2 of 24 seeds. Both traced causes follow a group change:

| Cause | Failures after its fix |
|---|---|
| The old writer finishes its commits in flight for one latency of the group, which was 0 for the new group. Their clients needed a retry and a proved read | 1 of 100 |
| The new writer took learners for ready that had not crossed its term start, and the successor waited 0.4 s for them | 0 of 150 |

A commit that is signed while the `Prepare` is in transit still reaches the replicas too late. They then fetch it after the term start, which costs a round trip.

## On separate machines

One run on 60 servers had all changes except the client's earlier request for a newer page (`docs/reference/scale.md`). Its outage had no seal and no refusal with a quorum, and its tallies took at most 2 s.
The 25 s after the restart still had 74 seals and 250 terms, against 35 and 103 in a minute before the outage. Their cause was not traced, and 6 of 20 owners missed the p99.

In the second emulated rolling restart, one node used its whole second for the handover, and the shard of the appends then stopped for 1.7 s. The host was saturated.
The successor had probably not finished copying that shard's index; the trace to confirm it is missing.
