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

### Open: restarted machines can stay saturated

In the last 300-machine run, three machines had no idle time for three minutes after all their nodes restarted. Two of them carried
about 4,500 packets/s, connections to them timed out, and the two node logs that were read had no warning. Skipping closed connections was
therefore not enough. After 98 s, one sampled node on each had used only 6 to 8 s of CPU, less than its healthy neighbors,
and two of them still had over 30 shards catching up. About 30% of the time was steal time, and most of the rest was spent outside the
nodes. The untested guess is congestion collapse of the tunnel, sustained by peers that reconnect and by repeated catch-up.

## Mistakes in the runs

- `--skip-preload` parsed but did nothing in the first 1,000-machine runs. Six clients failed in the repeated preload.
- Distributing one command took four minutes, so the scheduled peak run missed its start. The repeat left time for only
  45 s at twice the peak and an eighth of the bulk data, and none for a second outage run after a ramp.
- Shards that were forked while their lab was killed were never resumed, which failed later clients' set-up.
- The second 1,000-machine run quadrupled the shard count in one step. Raising it gradually would have left a usable network.
