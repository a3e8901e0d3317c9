# Routes, the choice of replicas, and ranges

## Moved shards

On 3,000 nodes, clients got 6,763 `Moved` refusals a second after a preload had sealed 13,179 shards. Each client learned each seal through a failed attempt: a round trip and four refusals.

| Option | Why not |
|---|---|
| A redirect carries the owner's recent seals | The node does not know which of them the client has, and four members would send them |
| Ask for all routes of the owner | It repeats the known lineage, about 1 KB per seal |
| Refresh after the first redirect | Every new process gets one, and every lab's tally follows one shard of each owner. They would fetch and verify seals that they never use |
| **After three shards have redirected within 10 s, send the ids of the newest known shards** | Chosen. The owner's directory node returns only the seals below those |

The record layer has no background tasks, because the simulator polls its operations. Later operations therefore collect the response, and each verifies 16 seals.
When 40 known shards are all split, 3 redirect the client instead of 40 (`three_redirects_refresh_all_routes_of_the_owner`).

## Which replicas a read asks

`tests/records/slow_replicas.rs` of the client reads one shard three times a second, as a client of a large pool reads one group. One replica is 1 ms away and four are 80 ms away.

| Case, of 2,000 reads | Before | After |
|---|---|---|
| One distant replica slows down by 0 to 60 ms: reads above 90 ms | 1,060 | 3 to 6 |
| Requests in that case, where 8,000 is the minimum | 8,142 | 8,065 |
| Pages from distant replicas, without a fault | 97 | 1 |
| A later read waits for the handshakes of the fifth replica | yes | no |

There were three causes:

- The rank was the round trip times a random factor of 1 to 2, so 110 ms often beat 80 ms. Across sites, only the time in queues is now randomized.
- An unmeasured replica ranked first and so served the page, but only votes measure. It thus stayed first, however far away it was: in three runs with a slow replica, a distant one served every page. It now votes.
- An estimate expired after 10 s, and the slowest replica then ranked first. With 2,500 nodes per client and 25,000 updates a second, that is an estimated 4% of the reads, which decides the p99.
  That replica now gets an additional request, for which the read does not wait.

The first version left 173 slow reads. The first sample of a distant node includes two handshakes, and at one sample per 10 s the estimate took minutes to fall. A sample below half the minimum now restarts it.

A higher minimum for the hedge delay was not built: the runs above show under 2% extra requests, and a later hedge would end after the p99 target of 200 ms.
A read of a key that is being written still takes two round trips, which sets the p99 of about 165 ms on an idle wide-area pool. Two slow replicas in one group still delay its reads.

## Reads that need a barrier

In `jesper-sim --scenario measure_barrier_latency`, with two replicas down and 80 ms between all nodes, another lab's read takes 162 ms on an idle shard. Beside 100 puts a second, 894 reads took 177 ms at the median and at most
193 ms, so under three round trips. A process's first read took 562 ms, because it opens its connections and has not seen the replicas fail.

## A new process

The floors at 80 ms are three round trips for a get, and four for a put, which first reads its namespace's settings. A trace showed that the rest is the start of the process and the state
directory, which took two fsyncs per ancestor of the shard, one after another. These writes now run concurrently. Medians and ranges of six alternating runs, in ms, on an idle
`benchmarks/wide_area.py` pool of 24 nodes with seven ancestors:

| State directory | Get, before | After | Put, before | After |
|---|---|---|---|---|
| Empty | 290 (269–328) | 277 (265–301) | 407 (370–424) | 379 (364–406) |
| Used before | 262 (256–267) | 258 (253–263) | 354 (349–360) | 355 (341–360) |

The get meets its target of 280 ms here, and **the put misses 350 ms.** With a membership of 3,000 nodes, a process starts in 15 to 30 ms of CPU time. Taking the settings from one near replica would save three round
trips, but a put could then succeed in a namespace that another client has deleted, so that was not built.

## Ranges

A profile of `compare etcd --case range-100x1KiB` is flat. Of Jesper's CPU time, the nodes' read calls with their copies take about 15%, other copies 10%, the client's hashing 3%, and
no other function over 2%. That benchmark writes its keys in random order, so its records cannot share a read call. A record cache would save those 15% only for data that fits into it, and was not built.

Keys that were written in order now share calls: 100 records of 1 KB take at most 12 instead of 100. The read-ahead is as long as the run so far, so scattered keys cost nothing more.

Against etcd, nothing changed beyond the noise, and **the targets of 10 times for gets and 2.5 times for ranges are missed.** Three alternating runs on 32 cores with a busy host, in thousands a second, with etcd's rate in the same run:

| Case | Before | After |
|---|---|---|
| `get-1KiB` | etcd failed; 281 / 59; 180 / 16 | 357 / 62; 327 / 64; 192 / 21 |
| `range-100x1KiB` | 19.2 / 6.1; 23.4 / 17.2; 11.8 / 6.2 | 19.0 / 16.1; 14.4 / 15.2; 8.3 / 4.8 |

A model that did not write this reviewed it, by reading, and found no bug. The quorum rule is unchanged, and a sample's vote counts once like any other. The read-ahead checks each frame's checksum and position, and
its window ends with the page, during which the ledger cannot change.
