# Latency while a tenth of the nodes fail and return

## Problem

With 12 of 120 nodes killed for 8 of 24 s at 20,000 updates a second, the put p99 was 958 ms. We had assumed that these
were the puts to shards without a quorum.

## Finding the puts that wait

The generator now predicts from the placement which shards lack a quorum, and reports their operations separately. On a
quiet machine, in two runs, those were 0.9% and 1.0% of the outage's puts, so 0.35% of all puts. They could not be the p99. The
other puts had a p99 near 180 ms for most of the first run's outage. **The tail came from the restart:** the p50 of all puts
rose from 80 to over 700 ms, and the p99 stayed above 1 s for six seconds.

## Changes

`run peak --labs 60 --shards 2000 --preload 120000 --value-size 1024 --warmup 4s --rate 20000 --fault kill --seed 11`, 18 or
21 s, on a shared machine. Each pool has new keys, and so another placement. One run per row unless two are listed.

| Code | Put p50 in the two seconds after the restart | Put p99 of the whole run |
|---|---|---|
| Before | 331 and 532 ms | 2,884 ms |
| A stall shrinks the write window in proportion, not to 32; circuit breakers; backoff of discovery; the generator's threads at normal priority (only together) | 215 and 198; 198 and 145 ms | 549 and 475 ms |
| A directory node drops a member's first size report if it knows a similar size | 223 and 184 ms: no gain | not comparable: 4% of the outage's puts had no quorum |
| A restarted directory node first refills its table, and does not forward what it copies | 113 and 94 ms | 178 ms |

A profile of the second after the restart showed that the nodes that had *not* restarted verified signatures and decoded shard
sizes. A new process reported each of its 100 shards as changed, and all 120 directory nodes verified those 1,200
certificates. The nodes' main threads took 2.4 times as many samples as three seconds later, and now take the same number. The first
attempt failed because every node of this pool is a directory node, and a restarted one has no size to compare with.

On the quiet machine, whose host was contended, the final code had a p99 of 365 ms, against 3,834 and 2,851 ms before.

A wrong guess: that restarted nodes take their writers back too early. Delaying that was not needed, and was not built.

## Refusing quickly

An operation on a shard without a quorum retried until its timeout. Under an open load such operations accumulate, and each
lab asked two nodes for routes and the membership five times a second per such shard.

| Option | Verdict |
|---|---|
| Fail at the first "no quorum" | Not built: every command would fail during a restart of two seconds |
| Refuse all operations once the outage has lasted | Not built: a sequential caller would be refused just after the recovery |
| Refuse new operations only while earlier ones still retry, after a fifth of the timeout | Kept |

The writer now reports a missing quorum after 0.5 s instead of 3 s. In four runs, 50% to 61% of the puts without a quorum were
refused. The others are those of the first 2.5 s, which waited for the restart. The price is that a concurrent
application sees errors in an outage of 2.5 to 10 s, which it used to wait out. A longer timeout restores that.

## Waiting instead of refusing

That price was too high: a restart of all nodes failed most puts that their timeouts would have covered. An open breaker now
holds new operations, without a request or a permit, and sends two a second as probes. Giving the probes a fixed number of
permits was not built: in arrival order, each would get its permit just before its deadline.

`measure_faults.py restart --rate 1000` on four cores of a shared machine, one run each. For the second column, a preloaded
library added 400 ms to every fsync and twelve busy processes shared those cores, from the restart to the end 20 s later.

| Code | Refused puts and gets, of 30,000 | Refused puts on the saturated pool, of 29,000 |
|---|---|---|
| Refuse after a fifth of the timeout | 2,631 and 1,191 | 6,697 |
| Wait | 0 and 0 | 13,316 |
| Wait, and the write window learns a base latency | not repeated | 2,751, and none that started over 11 s after the restart |

Waiting alone made the saturated pool worse. Every write took over 500 ms, so a write window that had shrunk to 32 never grew
again, although larger commits would have cost no more fsyncs. Simply adding the latency at the floor to the window's
thresholds cured that, but failed the overload test: there that latency is a queue, and the window grew until writes timed out.
The window now doubles once per round, and only while the latency stays the same. That is slower: the simple rule refused
nothing. After a write of under 250 ms it waits 32 rounds or for an outage, so an ordinary overload meets no doubling. The machine's
load was over 100 in the first two saturated runs and 10 in the last, so their counts are not closely comparable.
