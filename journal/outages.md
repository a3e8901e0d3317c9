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
