# A fork's stop, rollbacks and stalled campaigns

## Problem

Any later term ended a fork's stop, so a restarted writer could resume a shard by itself. Reviews also expected more bugs in
failover. We read that code with one liar in mind, and wrote a scenario for each suspicion before changing anything.

## Ending a stop

| Option | Verdict |
|---|---|
| Stopped replicas promise only to a candidate that cites the evidence | Not enough alone. A failover takes 60 ms, so it can finish before the evidence exists |
| Replicas also reject a term start without the citation | Not built. Three replicas without the evidence can certify it, and the others must then follow |
| Keep the cited evidence as shard state | Not built. State transfers, checkpoints and clients would all need it, with proofs |
| Group term numbers into eras, and let only a resumption start the next one | Kept. Every head already shows its era, so no format changed |

The prices: a stolen retired key can now stop each shard that it once wrote, until one resumption. A request to resume that
times out after its promises can still take effect, because the next failover starts above them.

## Found by reading

Seeds of each scenario that failed before its fix:

| Scenario | Cause | Failed |
|---|---|---|
| `read_from_old_disk_and_liar` | A report counted towards recovery even if the peer's log position had been lost. The restored replica voted, and a read was stale | 15 of 20 |
| The same, restored twice | A remembered position of a later incarnation was not taken as proof | 5 of 8 |
| `exhaust_terms_with_replaced_replica` | Two reports made a term number credible, and a lab's replaced replica counted as the second. The term became 2^64 - 1 | 16 of 20 |
| `restart_pool_on_slow_disks` | A campaign ended after 5 s, before its promises were durable | 20 of 20 |
| `claim_promise_on_slow_disks` | One false promise ended any campaign after 1 s, and any term whose commit took 400 ms | 20 of 20 |
| `send_unsaved_commits_slowly` | A candidate waited for every fetch, and each commit gave its source a new turn | 20 of 20 |
| `delegate_to_node_without_source` | After a failed fetch, the pre-vote ended without the index | 8 of 8 |

For slow disks we first doubled each campaign's timeout. That still discarded promises on their way, and 2 of 200 seeds took over
60 s. A campaign now waits while a reachable member owes it a promise. A review found that a silent liar could then hold a
superseded campaign for 30 s (`withhold_promise_beside_higher_one`), so a fourth promise gets four times as long as the third.

Both stale reads need a liar besides the restored disk. A client also retried a compare-and-set on a deposed writer until its
timeout, because that writer kept answering with a conflict from its old index.

## Found by the simulator

Runs required progress only after everything had healed. Requiring it first with the smallest promised quorums failed 7 of about 600
runs. In six, every node of the owner that the client knew was cut off from the replicas, and their refusals never made it
refresh the membership. The seventh was a lab's first term with three replicas, which the guarantees now exclude.
A later seed cut off five nodes, whose refusals used up each write's timeout. The next write now starts where the last one ended.

A wrong guess: a liar that passes off real heads, commits and fetch replies as its own found nothing in 4,000 seeds.

Two scenarios were at first wrong themselves. One prepared its state with a partition, whose late link failures delayed the timed
failover in 9 of 200 seeds. In another, the liar's false receipts made its own core stop voting, so some seeds checked nothing.

## A pause and a slow source

Detecting a pause takes up to 1.9 s, and a slow source added 1 s plus 25 µs for each of a standby's 20,000 missing records. The
standby now fetches while it probes the writer, and those records fit in the first second. A shorter allowance was not built,
because dialing a distant source alone can take 1 s.

## Not fixed: a flood of invalid heads

An owner can hide a never-certified head among more than 1,024 invalid ones. Two nodes that each see n heads must find a common
counter. That is set intersection, which needs memory proportional to n, and the evidence needs both signed heads. Any eviction
order only changes which heads the owner must send. Convicting the owner for the flood is not possible either: the heads of an
honest writer look the same to a replica that lags.
