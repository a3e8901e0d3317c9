# What the pool's own moves cost

The author is a model. The raw data is that of the third run on 3,000 nodes ([the runs](main-job-on-clusters.md)). **No change here was measured alone on rented machines.**

## The problem

Without a fault, the pool started 2,379 terms in 90 s at 25,000 updates/s, and 6,578 terms and 3,202 seals at 50,000/s. We suspected the terms. They turned out to be nearly neutral, and the copies that follow a division did the damage.

## Copies saturated all replicas of the busiest group

From 42,500/s on, 5 to 25% of all puts were late for 35 s, and reads failed with "the replica has no certificate". The errors named the same few nodes: the replicas of one group of the busiest lab, which had just divided at about 1,200 updates/s.
Four that we looked at had sent 1 to 3 MB/s before, and then 7 to 14 MB/s, one copy for each learner. Their machines were 98 to 100% busy, mostly outside the nodes, and their event loops ran as few as 3.5 times a second.
No commit got three receipts in time, so the refusals were correct. The limit of 20 MB/s per node was about what a whole core could send through its tunnel.

A move that repairs nothing now gets 2 MB/s per core, plus what the idle time below 80% allows. The simulator had missed this, because its busy owner writes 64 bytes and only packets had a cost.
`divide_group_on_busy_replicas` charges 20 ns per byte. With 200 MB in the group instead of its 60, over 36 s in two seeds:

| Copies | Put p99, ms | Late puts | Copied after 21 s |
|---|---|---|---|
| At `repair_bytes_per_second` | 2,741; 3,083 | 10.3%; 14.2% | All |
| **From spare CPU time** | 198; 199 | 0.4%; 0.2% | Half |

The cost is that the old replicas keep the group for longer, and that it cannot divide again until then. Shards that are written faster than 2 MB/s do not leave saturated one-core machines at all.

| Option | Why not |
|---|---|
| A lower `repair_bytes_per_second` | It also slows repairs and idle pools |
| A floor per node, not per core | A large machine that batch jobs keep busy would hardly balance |
| All learners copy from two replicas, which a quorum does not need | Their machines have other labs' writers |

## Which rule caused the rest

A term is per shard, so those 2,379 were a few hundred handovers. The logs' ends show 256 departures from slow machines in 250 s.

| Observation | Change |
|---|---|
| Of 375 episodes at 84% CPU or more that lasted 2 s, 127 lasted 5 s and 19 lasted 20 s. The median machine that a group left was at 84%, of which its host withheld 36 points | A group leaves once the slowdown has made 0.1 s of puts late, by a linear estimate from 8 to 48 ms of delay |
| In the sampled slow puts of small labs, the 2.5 s before a departure had about 2.6 more late puts than usual, and the handover 1.3 | The same |
| In a busy pool, groups moved to machines that were nearly as busy | The delay must fall to a quarter instead of a half. A slow replica's target must be below 4 ms |
| A return to the first node is a second handover, and saves nothing | A group that is being written stays ten times as long |
| At low rates most labs had seals but no group near its limit, so by elimination they balanced bytes: 3,197 seals in the first 25 s of load. The shards held 0.2 MB, and stale routes caused about 1,000 `moved` refusals a second | Small shards move only while their writer has no writes |

The first and third change, with `jesper-sim load --labs 10 --nodes-per-lab 12 --nodes-per-machine 3 --rate 900 --packet-us 200 --background-percent 35 --fault steal --seconds 90`, and 55 and 68 for the busier rows.
Returns were off for written groups, and a group left after 0.3 s of late puts. Each cell has one figure per seed.

| Median CPU | Late puts %: no moves | Before | Now | Terms before | Now |
|---|---|---|---|---|---|
| 52% | 0.31, 0.19, 0.26 | 0.10, 0.28, 0.30 | 0.21, 0.27, 0.41 | 36, 70, 38 | 28, 58, 42 |
| 70% | 1.88, 1.98 | 1.46, 2.33 | 1.71, 2.25 | 106, 180 | 81, 118 |
| 82% | 2.66 | 2.13, 4.89 | 2.27, 4.26 | 114, 170 | 57, 48 |

**The terms fall by up to 72%, and the late puts do not fall.** Even no moves at all is within the spread: most late puts come at a slowdown's start, and most slowdowns end before any rule acts. Moves pay for the rare long one.
We kept the stricter rules, although the first row is slightly worse, because the real handovers made puts late for about 0.3 s, and the simulated ones for 0.04 s.
Waiting for 0.3 s of late puts then kept a writer on a machine at a third of its speed for over 10 s, in seed 2 of `slow_down_one_machine_per_lab`. The limit is now the 0.1 s that [traced handovers](put-tail.md) cost.

A handover between healthy simulated machines takes the three round trips of promises, confirmations and the term start, and its slowest put mostly 250 to 280 ms. None can be dropped without changing a safety rule, so we left it.

## The cost of a seal

While the pool made 900 seals a second, each cost 2.2 MB of traffic. The 180 directory nodes sent 1.3 MB of that, because their flood delivered every succession three times. They now announce two ids, and request what they lack.
That adds a round trip to each hop. A unit test finds fewer than two copies per node; **the CPU time per seal was not measured again, and is certainly not a small fraction yet.** Every node still verifies and stores each succession.

## What did not help

One seed of `jesper-sim busy-owner --rates 2500,6250 --seconds 15 --keys 8000`, in which 0.6% and 0.9% of the puts were late at the two rates:

| Option | Late puts | Other effect |
|---|---|---|
| Measure a hot shard after 600 updates, not after 3 s | 0.6%, 1.2% | More seals |
| Also divide an overloaded group within 0.5 s | 2.0%, 1.6% | More seals |
| Forward successions within a lab once a second | 0.6%, 1.4% | About a fifth fewer packets and fsyncs in that lab while it splits, but older routes |

Letting a busy writer's groups grow to twice the limit instead of four times changed nothing below 10,000 updates/s in two seeds, and was not kept.

A cold start therefore still saturates the machine that has all new keys for about 6 s. Two runs of the plan `rolling` on 48 nodes gave that owner a p99 of 307 and 315 ms. The earlier 884 ms did not recur, and was not traced.
