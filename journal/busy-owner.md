# Why the busiest lab failed first, and stayed overloaded

## The problem

On 3,000 nodes, one lab has a quarter of the workload `peak` on 13 one-core machines. Its p99 was 4.8 s at 6,250 updates/s, 26 machines did not help,
and it still refused puts 20 s after an overload ([the runs](main-job-on-clusters.md)).

## What it is offered

At 50,000 updates/s in the pool, from about 30 client threads:

| Part | Per second | Where it lands |
|---|---|---|
| Appends to 48 ascending streams | 5,000 | At first **one shard**, because all sort after the prepared keys |
| Overwrites of 16,667 Zipf keys | 7,500, of which 700 to the hottest key | 209 shards in about 17 groups |
| Reads, with the same skew | 6,250, of which up to 580 of the hottest key | Each takes four or five requests |

A write costs its machine two client packets of 72 µs and about 300 µs in the node, so the lab needs 5 to 6 cores. Other labs' replicas take about 5 of its 13.
The hottest key needs 30% of one core at its writer, and about as much at each replica. So 12,500 updates/s fit at 85% CPU, with no room for anything else. Twice that
needs twice the machines, and the hottest key then fills what one of them has left.

## Reproduction

`jesper-sim busy-owner` simulates that lab at its full size, with twice the simulator's CPU times, and 28 to 52% of each machine taken by other work. All figures are from **one seed**, and these runs ended before their check of the history.
With the earlier code it had a p99 of about 200 ms once its shards and groups had stopped changing, also at 12,500/s. For 30 s after each rise of the load it had 0.5 to 1.8 s, **also on 26 machines**.
The cause was not the load but the reaction to it:

| Cause | Evidence | Change |
|---|---|---|
| A seal costs the lab about 0.2 s of CPU time, because every node receives, verifies, stores and forwards it. The real run's 3,636 seals cost 0.23 s each | 99 seals in 5 s raised all 26 machines from about 55% to 78% | A division moves the fewest shards. On a busy machine, each of them raises the limit by a quarter |
| A successor had no update rate for 3 s, so a group seemed idle while its shards kept splitting | A group with four times the limit did not divide for 15 s | Successors inherit the rate, and a group change that a split has overtaken |
| An index copy held every link of the last 10 minutes, which is 420,000 for the hottest key, in pages of 512 | By reading; it is not separated from the seals' cost | Beyond 16 versions, only the last 10 s |
| Each new group got a node of its own, with its own ticks, log syncs and packets to each client | Up to four writing nodes per core | One writing node per core |
| Nodes that started together divided at the same instant, and selected the same machine | Three new groups on one machine, which then moved again | A random phase, and a moved group counts for both machines |

The highest p99 of any 5 s, in ms, after 15 s at 3,000/s. The phase at 6,250/s took 30 s, and 15 s in the last two rows. Each row includes those above it.

| Code | 6,250/s | 12,500/s |
|---|---|---|
| Before | 1,313 | 1,752 |
| Short index copies, and the fewest shards | 649 | |
| Inherited rates | 376 | |
| One writing node per core | 396, with 3 points less CPU | 3,082 |
| The limit for busy machines | 344 | 649 |
| A random phase, and moved groups counted | 386 | 354 |

The random phase without the limit for busy machines gave 1,488 at 12,500/s. The fourth row is worse than the first there, because faster divisions all came at once.

The final code also has later changes to ticks, log syncs and moves. Its p99 per 5 s, after each doubling of the load:

| Machines | Updates/s | p99 |
|---|---|---|
| 13, with another seed | 12,500 | 220, 374, 224, 213, 187, 177 |
| 26 | 12,500 | 362, 337, 186, 156, 153, 154 |
| 26 | 25,000 | 361, 1,003, 273, 463, 551, 302, at about 90% CPU |

| Option that lost | Result |
|---|---|
| Measure a hot shard early, and divide a group into up to eight at once | 3,386 at 6,250/s: more seals at the worst time |
| No moves of writers | 1,090 and 2,721, so they are not the main cause |
| Pace the event loop on one core too | 1,503 and 1,212; no clear gain |
| `split_updates_per_second` of 1,000 instead of 300 | 494 at 6,250/s, but at 12,500/s the replicas saturated, and reads had a p99 of 1.9 s |

**Wrong guesses.** We expected a hot key, or a flood of history reads that confirm retried writes. The hottest key alone caused no miss, and those reads had at most 5,800 links in 5 s.
**Not reproduced:** no simulated or local run refused a read with "the replica has no certificate". A candidate that copies a long index on a saturated machine would fit it, but that is a guess.

## Recovery

`benchmarks/wide_area.py overload --labs 8 --servers 8 --clients 4 --rate 150` reproduced the slow recovery on real processes. The nodes were not at fault. The client kept a backlog of 10 to 25 s, for four reasons:

1. Any group's stall suspended all shedding for a timeout, and in an overload some group always stalls. That rule is deleted: a queue now sheds only if it does not shrink.
2. A seal made the waiting writes start their wait again, and a hot shard splits every 4 s. The operation's remaining time now counts.
3. A saturated writer's full socket looked like a slow link, which postponed the deadlines. It no longer does while the process's writes grow in number.
4. A new group took its first latency for that of slow disks, and so did a group after a stall or a minute of overload. The target then rose from 1 s to 3 s. A new group now continues its parent's window,
   and the estimate rises only if the latency persists while the window is nearly closed.

| One run each, with these fixed | Puts refused 5 to 20 s after the overload | The owner's p99 then | Longest put |
|---|---|---|---|
| None | 1,248 | refused | 28 s |
| 1 | 604 | refused | 28 s |
| 1 and 4 | 0 | 4.8 s | 29 s |
| All | 0 | 442 ms; 368 before the overload | 10 s |

With the lab's client on a core of its own, and 5,300 updates/s offered to a machine that served 1,200 at a median of 233 ms, about 1,800 a second were saved. No other lab had a refusal, and the last one came
within a second of the overload's end. That run did not find the highest rate that the machine can serve. When the client shared the core, only about 700 a second were saved, against 1,200 with the backlog.

The simulator's overload scenarios had missed these, because they have no splits and no socket that pushes back.

**Two queues in series.** `overload_all_machines` still failed 16 of 40 seeds. Writes waited almost 5 s in the pool window and were then shed by their group's window, at no cost to the pool.
So the first queue stayed just too short to shed, and its backlog took 7 s to drain. A write that is shed after 1 s in the pool window now makes that window shed too, and 140 of 140 seeds pass.

| Option | Verdict |
|---|---|
| Serve the newest operation first | Not built. Callers with a fixed concurrency, and the backlog of an outage, would time out |
| The writer reports its commit latency | Not built. It would replace the estimate of slow disks, but it changes the answer to every write |

**Cost.** Disks with a latency of 1 to 1.5 s now keep a window of at least three times the lowest limit, where the estimate used to rise after a minute.

## A starved client

A client that is not running takes its own delay for the pool's, and closing its window cannot shorten that. It now sees this in its timers: the vote of an operation that has woken over 50 ms late
counts only if its delay exceeds 1 s, which a queue in the process itself soon reaches. In virtual time, with pauses of 380 ms in every 500 ms and a round trip of 100 ms:

| Rule | Reads answered |
|---|---|
| Every vote counts | 1% |
| Late votes count after a second without a timely one | 9%. A process that never runs for a whole round trip has no timely vote |
| Late votes count from 1 s on | 100% |

Shorter pauses, or longer runs between them, closed the window under no rule. The starved clients of the real run may therefore also have lacked the CPU time for their load, which no rule changes.
Counting only the votes of busy replicas was not built, because batch jobs keep machines busy.
