# Silent machines

## Problem

A machine without power, or behind a partition, neither answers nor refuses connections. With one site cut off, the median task took 8.5 s.
The scenarios in `scenarios/outages.rs` model this: four sites, 80 ms round trips, two round trips of handshakes per new link, and 25 puts
and 25 gets a second on one small shard. Figures before a change are of 20 seeds, and final ones of 40.

## Writer failover

| Code | Writes are back to 250 ms, one failed node | Three nodes on the machine |
|---|---|---|
| Each write waits 0.5 + 0.6 s per silent node, and then the successor 0.8 s per predecessor | 2.8 to 3.3 s | Not within 6 s |
| Clients share silence, and `ProbeMembers` starts the successors' probes with the client's | 1.7 s, but up to 2.1 s in 3 of 20 seeds | The same, up to 2.2 s |
| A pre-vote survives learning the failed writer's term | 1.64 to 1.72 s | 1.64 to 1.72 s |

The two parts of the second row were not measured separately. I first blamed the slow seeds on the index copy. In fact the replay of the old writer's commits
raised the candidate's vote to that old term, which ended its campaign and added the random delay meant for competing candidates.
Shorter timeouts were not tried, because they make saturated writers lose their shards. Both timeouts still have to expire; they only overlap.

## After a heal

The circuit breaker released its waiting writes into a window of 32. Those past half of their timeout were shed, and new puts then refused at once. 38 of
40 runs failed. With shedding suspended for one timeout after an outage, no put that started after the heal was refused in 80 runs.

On 16 local nodes, offered 12,000 puts/s on four shared cores and killed for 4 s, db20a57 refused 24,591 puts before their timeout, and this change 12,426, one run each.
At least 7,801 of those met the breaker's limit of 8,192 waiting operations, which now grows with the timeout.

## Tasks

A call waited 10 s per silent node, on the client and again on the requester node, while it held a permit of the pool window and one of that node. `jesper-bench run peak --labs 10
--nodes-per-lab 3 --rate 400 --tasks-per-update 0.1 --resubmissions 4 --preload 5000 --split-records 600 --warmup 3s --duration 36s --fault pause`, one run each on a busy machine:

| Code | Task p99 in the first 3 s of the pause | From then until the heal |
|---|---|---|
| db20a57 | 11,051 ms | 8,813 ms |
| Calls probe their node, and later ones skip it | 1,971 ms | 60 ms |

The pools had different keys, and only the first lost a quorum. The retries run on the client, because an attempt that waited on the requester node would hold both permits.

## A new process's first get

A proof of freshness needs answers from other sites. TCP, TLS and the request take one round trip each, so the floor is three. The first shard's replicas only
redirected the client, which then paid three more for the current ones: 6.1 round trips. Asking the client's own directory node at the same time gives 3.0 to 3.2.
Asking only for the first shard left 3 of 40 seeds at six, because a near replica's partial redirect cancelled the request. Every first point read of a shard now asks.
