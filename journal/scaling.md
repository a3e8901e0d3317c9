# Scaling from 60 to 1,000 machines

All runs: one-core machines with three nodes each, four sites, 80 ms round trip, `peak` at 50 updates/s per machine.
They are single runs, and several changes went in together, so few gains are isolated. Final figures: `docs/scale.md`.

| Step | Seen | Cause | Change | After |
|---|---|---|---|---|
| 60 | Put p99.9 1,278 ms, in bursts | After a split, the new preferred writer queued writes while it fetched the index from a random remote replica over a new bulk connection | The old writer serves until `Prepare`; the index comes from the same lab; small transfers use the open connection | 377 ms, but with more shards, so fewer splits |
| 60 | Range p50 208 ms | A page waited for its own pending commit and was then still behind a vote | On long links the first page never waits | 174 ms at 300 machines, 164 ms at 1,000 |
| 60 | Bulk overload: clients sent 30 GB for 4.6 GB saved | Timeouts and hedging resent values | Probe before resending; hold slow writes while a quorum is reachable | 21 GB for 5.1 GB saved. Each seal still refuses its queue. |
| 300 | Bulk load from one shard per lab did not finish | With 64 MB shards, most bytes were moved again and again | Split before loading (`--shards`) | 1.0 GB/s at 1,000 machines |
| 300 | Busiest owner's put p99 about 1 s | It has 25% of the load on 2.7% of the machines, and each commit costs ten messages | One commit in flight per shard while the CPU is contended | Not measured alone |
| 300 | Get p99 300 to 400 ms | Probably cold connections | `--warm-connections` | About 300 to 450 ms at 1,000 machines before a shard collapsed, so the guess is unconfirmed |
| 1,000 | Half of the busiest owner's writes refused | 5,000 appends/s hit one shard at once, which then hardly split | A ramp in the benchmark; see `hot-shard.md` | 5% of its writes refused |
| 1,000 | Five clients ran out of file descriptors | The benchmark connected every lab that it writes for to all 3,000 nodes | Only reading labs connect | Gone |

The first 1,000-machine run had 6,200 shards, and 21 machines lost their links. It saved 44,290 of 45,000 offered
updates/s at a p50 of 141 ms, with 31 of 55 owners within the p99 target, and 82,960 of 90,000 at 217 ms. It loaded 47 GB
at 1.0 GB/s. The fullest node held 2.6 times the mean, and fork evidence took up to 17 s.

## The bottleneck after the first round

Nothing that was measured grows with the pool except the busiest owner's load. Its hottest key alone gets about 650
updates/s at peak, and no split divides a key. The writer of that key shares one core with two other nodes, the rest of
its own shards and the tunnel. Placement ignores load, so nothing moves the other shards away. Two things were not built:
choosing a lab's writers by load, and sending several clients' writes in one request.

## Second round

The cheapest decisive test was the busiest lab alone at its real size: 80 nodes on 26 machines (`--first-lab-nodes 80`),
with 416 shards. At 25,000 updates/s it first refused 4.3%. After the first five changes below it refused nothing, at a
p99 of 286 to 335 ms. The gains of delegation and pacing were not isolated.

| Seen | Cause | Change |
|---|---|---|
| Nodes stalled for 20 s | A redirect carried up to 1,024 successions | It covers one key, with at most 32 |
| A hot key's queue grew | The check for retried writes admitted one per commit, and walked the chain again each time (1.3 s) | Several per commit, and a cached walk |
| A small hot shard never split | A minimum of 1,024 records, and a split key chosen by record count | The split key comes from sampled writes |
| One machine saturated beside idle ones | Writers were not chosen by load | Delegation at 75% CPU |
| A machine saturates at 5,000 to 6,000 packets/s | The tunnel costs 65 to 80 µs a packet | The commit interval follows the CPU load |
| Fullest node at 2.6 times the mean | 10 replicas a node, placed at random | 42 a node, and moves within the lab, which cut the maximum from 62 to 53 |
| A restarted machine never recovered | It ran handshakes for about 4,000 queued connections whose dialers had given up | Closed connections are skipped |
| Bulk load at 193 MB/s | Keys in shard order loaded few shards at once | Scattered keys: about 1 GB/s |
| Idle CPU 0.86%, directory nodes 1.06% | Timers of idle shards | One tick a second: 0.73% and 0.94% |

No clear gain: sleeping 0 to 25 ms between rounds, and other reference intervals for pacing. Considered and not built: a relay
per site, placement groups, lazy replicas, lower weights for busy labs, and handing a sealed shard's queue to its successors.

### The second 1,000-machine run failed

With 24,981 shards, 108 machines had missing network links within two minutes, before any load but the splits, and about 265
later. They did not recover, and a restart with 6,000 shards on the same machines missed its start. The cause is not established.
The likely one is that 42 random replicas per node make nearly every pair of machines communicate, and this network
builds a tunnel per pair on demand. Placement groups would bound the peers per node. The rehearsal on 300 machines
had a tenth of the pairs and could not show this.

## Restarted machines that stayed saturated

After a six-lab restart on 300 machines, three machines had no idle time for three minutes. The first guess was a collapse of
the tunnel. The nodes' counters refute that: on one machine, two nodes had 1,000 connections and no unreachable peer, while a
third had exactly 630 connections in two samples 90 s apart, 168 to 192 unreachable peers, 41 of 46 shards recovering, and
two to four rounds a second with up to 280 writes each. The code explains those numbers:

1. Tokio's cooperative budget let the accept loop take at most 64 connections per round. With so few rounds, the listen backlog
   was longer than the 5 s handshake timeout, so no incoming dial succeeded.
2. A peer with an unfinished dial queued its messages behind it, although the restarted node had connected to it. The node
   therefore got no reports and never finished recovering.
3. Each recovering shard probed five peers every 400 ms, which kept the rounds long.
4. Every node that had ever talked to it, not only its 250 current peers, kept dialing it.

All four are fixed, and each has a test. The whole livelock was not reproduced on one machine. In the next
300-machine run, 23 machines were saturated for the first 10 s and one after that. That one had caught up, moved 2,500 packets/s
as before the kill, and yet stayed at 100% instead of 62%. Its host may have slowed down; that is not known.

## Third round

A temporary counter per message kind showed what a machine receives per second at the peak: 186 appends, 186 receipts, 125 read
requests, 52 writes, 63 certificates and requests for them, 49 reports and probes, and 34 size reports. About 40% of all packets
are bare TCP acknowledgements. Each row below is one run on 60 fresh machines, at 3,000 updates/s.

| Changes added | Put p50 / p99 | Busiest owner's p99 | Get / range p99 | CPU of its two machines |
|---|---|---|---|---|
| The fixes above; scans prefetch up to three shards | 101 / 389 | 450 | 227 / 299 | 99%, 72% |
| Working delegation; reads avoid busy replicas; page votes; second page from a reporter | 99 / 237 | 282 | 188 / 212 | 81%, 75% |
| Deferred promise; no commit alignment for distant shards | 100 / 294 | 372 | 198 / 245 | 95%, 86% |

The first machine moved 3,630 and 3,650 packets/s in the last two runs, so their difference is mostly the processor. The last two
changes have no measured gain, and no gain in the second row is isolated, except for these counts:

| Change | Why | Own effect |
|---|---|---|
| A delegation opens the shard | A node without a copy had ignored it, so only former writers could be delegates. The scenario probably passed because every node had been one. | Updates/s on the two machines: from 606 and 252 to 414 and 428 |
| Votes say that the machine is busy | The nearest replica got every read, however busy | Read requests at the busiest machine: from 137 to 71 a second |
| Directory nodes forward successions once per tick | Their message rate grew with the seals of the whole pool | From 743 to 88 messages/s a machine during the splits |
| Replaced replicas and former learners probe less | They never agree with later commits, so they probed until their lease ended | From 536 to 438 probes/s for the first half of the change |
| All of these, on 300 machines during 7,500 splits | | From 4,750 to 2,130 packets/s and from 80% to 51% CPU, with fewer size reports too |

The 1,000-machine network failed during its splits, so the last row may matter there. That is untested. A machine still has
2,100 connections (3,100 before) to most other machines.

Considered and not built:

| Option | Reason |
|---|---|
| Placement groups | Few enough groups to bound the peers leave about ten per node, which gave a fullest node of 2.6 times the mean. Intervals of a ring balance well, but move a large part of a lab's data whenever it adds a node. |
| Handing a seal's queue to its successors | At the peak, the busiest lab's machines sealed nothing in 180 s. A redirect within a lab costs about 2 ms, and the seal's own round trip would remain. |
| One round trip for a page with a write in flight | Without clocks, the reader cannot know that the write was not saved before the read began. |
| Sending commits late to two replicas, or through a relay | An estimated 15 to 25% of the busiest machines' packets, for a second replication path and more stale pages. |

## Fourth round

Two diagnostic runs used 30 servers and 30 labs, with the busiest lab on one machine. A temporary switch changed one rule every 7 or
8 s, so these comparisons share their processors. The pools were on the machines' own disks; the earlier rounds did not record whether
theirs were on a loop device, whose syncs cost three times as much.

### Latency

A commit took 84 to 86 ms at the median, so nearly all of the busiest owner's other 50 to 70 ms was its own pacing. On a machine at 66%,
89% of the commits still had one update: the waits saved almost nothing. CPU utilization overstates the load, because the cost of
a packet falls as wake-ups are shared. Twice the rate raises a median machine from 50% to 73%.

| Rule, at 60 updates/s a machine | Put p50 / p99 | Busiest owner | Its machine: CPU, packets/s, commits/s |
|---|---|---|---|
| No relay (two phases) | 105 / 239, 103 / 249 | 155 / 247, 151 / 290 | 90%, 4,350, 166 |
| Relay (two phases) | 110 / 235, 100 / 235 | 145 / 237, 139 / 251 | 90%, 4,190, 178 |
| Relay; pacing's reference at 83% CPU instead of 75% | 99 / 212 | 129 / 247 | 84%, 4,120, 198 |
| Relay; longest interval 55 ms instead of 90 | 103 / 206 | 130 / 217 | 89%, 4,250, 209 |

All three were kept; the 90 ms remain from 95% CPU on, where the shorter limit was not tried. In the first run, moving the reference from
65% to 77% had cut the second owner's p99 from 174 to 129 ms. Wall-clock commit times, no sleep between rounds, and a forced 15 ms sleep had no clear effect.

**The relay gained far less than estimated**: 4% of the packets instead of 40%, and nothing at twice the peak. The nearby replicas belong to
the next busiest labs and often refuse, pacing spends a saving on more commits, and requests for certificates still go to the writer. Review found
that its first version let a slow relay triple every put's latency, and let forged receipts displace real ones.

| Slow path | Wide-area round trips | Change |
|---|---|---|
| A session's first put in a new term | 1, plus 1 to link its watermark at a replica, plus 3 if that connection is new. The traces showed 410 to 500 ms, for many seconds after each failover. | The writer supplies the log path. Put p99 with a quorum, late in an outage: from 491 to 278 ms, but the first run had 0.9% forked puts, which count as timeouts, and the second 0.1%. |
| A handover or resumption | About 2 more for the writes in its queue | Delegation needs a lasting difference, and moves at most half of it |
| A saturated writer misses a random probe | A failover of all its shards, and another back | Such a probe times out after 5 s, unless a write waits for it |
| A page with a write in flight | 2, or 3 if the replica must first ask a distant writer for the certificate | None |

The 3.6% of refused puts on 300 machines were no defect of failover: 3.2 points were on shards without a quorum. Puts are far from uniform
over shards, so the reports now count the shards too.

### Disk

A writer logs its values, which are a sixth of all logs, and more on a small lab's nodes. Compaction removed them only after the load, by
copying the other five sixths. Holes return the space at each checkpoint without a copy. Not logging the values was rejected: a saved write
can have only the writer and a liar as its reachable holders. Balancing now counts bytes, because one hot shard outgrows dozens of others.

### Idle memory

| Median resident MB, 150 nodes and 1,250 shards | Ordinary | Directory | Tally |
|---|---|---|---|
| Before, without LTO | 29.6 | 41.7 | 45.7 |
| Successions and sizes in temporary files; LTO, which saves 2 MB of code | 25.8 | 30.6 | 32.7 |
| Metadata values without their spare 1 KiB; caches and buffers freed when idle | 25.2 | 28.2 | 30.5 |

On the second row, jemalloc's background thread gained nothing, and disabling its thread caches 1 MB. Unmapping code pages would lower the
figure by about 10 MB and free no memory, so it was not done.

### The full plan on 60 machines

| | 300 machines before, weaker plan | 60 before, 30 and 12 s | 60 after, 180 s each |
|---|---|---|---|
| Peak: put p50 / p99; busiest owner's p99; range p99 | 102 / 315; 454; 260 | 100 / 294; 372; 245 | 94 / 247; 335; 239 |
| Twice that: put p50 / p99 | 163 / 860 | 167 / 1,540 | 137 / 512 |
| Terms of the busiest lab in 180 s at the peak | 117 | | 4 |
| Puts refused in the random outage | 3.6% | | 1.5% |
| Bulk load: MB/s per server; fullest disk | 1.9; 1.61 | | 1.7, with one client unfinished; 1.46 |

Not all of the gain is the code's: the earlier 60-machine run had 58 servers and one-core clients. Balancing by bytes costs moves: the
pool sealed 85 shards at the peak and 244 at twice that.

### Open

- The bulk load collapses on saturated machines, which probably is why one client never finished. Admission control refuses a request after 400 ms in
  its queue, although its 200 KB have arrived: one node did that or dropped a commit 19,445 times. After 4 s a client also sends the value to another node,
  which redirects it: one refused 9,576 requests. Clients limit their writes per shard, not per node, so neither lowers the load. `overload.md` has the
  remedy, which has not run on many machines. Those machines also still lost and retook shards, up to 83 times in 180 s.
- The busiest lab's machines remain about 90% busy at the peak.
- No restarted machine stayed saturated in these runs, and the earlier one remains unexplained.

## Mistakes in the runs

- `--skip-preload` parsed but did nothing in the first 1,000-machine runs. Six clients failed in the repeated preload.
- Distributing one command took four minutes, so the scheduled peak run missed its start. The repeat left time for only
  45 s at twice the peak and an eighth of the bulk data, and none for a second outage run after a ramp.
- Shards that were forked while their lab was killed were never resumed, which failed later clients' set-up.
- The second 1,000-machine run quadrupled the shard count in one step. Raising it gradually would have left a usable network.
- Two 60-machine runs missed their fixed start time by one and three minutes. Deriving it from the machines' clocks fixed that.
- The last 300-machine plan sampled the disks while the bulk load was still retrying, and read no counts during the outages.
- Its generator did not confirm resumptions with a read, as the command line does, and read back as too many labs.
- One diagnostic run started without its binaries, and another lost the busiest machine's counters to an oversized log.

## Figures of release 0.1.0

| Servers + clients | Nodes | Shards | Records | Code | Result |
|---|---|---|---|---|---|
| 60 + 12 with two cores | 180 | 1,500 | 120,000 | `59f3af2` without `3186e06`, no LTO | One run of `full.plan`, below |
| 288 + 12 with four cores | 900 | 7,500 | 600,000 | `bac9b47`, older | One run of a weaker plan. At 15,000 updates/s: put p50 102 ms, p99 315 ms, the busiest owner 454 ms. Three of 12 read-backs were incomplete. |
| 1,000 | 3,000 | 6,200 | | Older still | 44,290 of 45,000 updates/s saved, at a p50 of 141 ms |
| 1,000 | 3,000 | 25,000 | | Older still | Failed: a quarter of the machines lost their network links |

### Rates

The peak is 50 updates/s and 2 results/s per machine. Latencies are in ms, and no operation in this table was refused.
The rates above the peak ran after the outages.

| Updates/s | Seconds | Put p50 / p99 | Busiest owner | Owners within 250 ms | Get p99 | Range p99 | Median CPU |
|---|---|---|---|---|---|---|---|
| 1,500 | 15 | 88 / 163 | 97 / 145 | 60 | 176 | 206 | 36% |
| 3,000, directly after that | 25 | 95 / 462 | 141 / 663 | 59 | 221 | 282 | 56% |
| 3,000 (peak) | 180 | 94 / 247 | 143 / 335 | 59 | 192 | 239 | 55% |
| 6,000, directly after 4,200 | 20 | 151 / 1,081 | 270 / 1,671 | 28 | 372 | 446 | 84% |
| 6,000 | 180 | 137 / 512 | 266 / 655 | 36 | 299 | 368 | 80% |
| 7,800 | 15 | 190 / 663 | 327 / 737 | 15 | 421 | 499 | |

The highest throughput was not reached. **The busiest lab** has a quarter of the load on two machines, and sets the latency.
At the peak they were 87 and 91% busy, including 17 points for which their hosts did not run them.

### Outages, retry storm and forks

At the peak, with five to ten resubmissions of each task. Each outage lasted 30 s.

| | 19 of 180 nodes at random | Six labs |
|---|---|---|
| Shards that could not save; 1.6% are predicted for 10% at random | 1.5% | 10.3%, nearly all those labs' own |
| Puts refused | 1.5% | 5.4% |
| Puts refused on shards with a quorum, other than forked ones | 0 | 0 |
| Put / get p99 on shards with a quorum, over all 30 s | 425 / 253 ms | 421 / 258 ms |
| p99 of saved puts, 10 to 20 s after the kill | 356 ms | 315 ms |
| Counts requested 18 s after the kill | 60 labelled as lower bounds, at most 34,102 | 54 complete, at most 38,085 |
| Counts requested 20 s after the restart, all returned within 5 s | 60 exact: 34,246 | 60 exact: 38,986 |
| Fork evidence at every running lab | 60 of 60, at most 0.5 s | 60 of 60, at most 2.7 s |

The generator predicts each shard's quorum from the placement, without delegated writers.

#### History checks

Each client checks its own history and then reads its keys back; the histories are not checked jointly. Eleven clients found no violation.
The twelfth, which wrote for about five labs, was still in the bulk load when the machines were stopped, so its history is unchecked.

### Bulk load

Values of 200 KB. Each passes a server's network interface 11 times, so at 55 to 130 MB/s a machine the roofline is 300 to 700 MB/s.

| Measure | Result |
|---|---|
| Saved by 11 of the 12 clients | 99.8% of their 22 GB, because no put starts after 180 s; 3.7% of the attempts failed and were repeated |
| Their rate | 257 MB/s for the first 50 s. Eight ended within 90 s and the last after 218 s, which makes 101 MB/s. |
| The twelfth client | Not finished after 225 s |
| Fullest disk after 180 s, with the earlier phases' data | 1.46 times the mean of the 178 nodes that answered |
| Largest growth | 1.57 times the mean |

**Three machines stayed saturated, partly by repeated values.** A client sends a value again when a busy node refuses it or answers
late: one node received 4.7 GB, and stored 0.9 GB. Each client had 160 puts in flight. That code had no
[window per writer](../docs/internals/architecture.md), which removes the repetitions in a [reproduction on one machine](overload.md#large-values).
