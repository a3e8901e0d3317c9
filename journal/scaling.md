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

## The remaining bottleneck

Nothing that was measured grows with the pool except the busiest owner's load. Its hottest key alone gets about 650
updates/s at peak, and no split divides a key. The writer of that key shares one core with two other nodes, the rest of
its own shards and the tunnel. Placement ignores load, so nothing moves the other shards away. Two things were not built:
choosing a lab's writers by load, and sending several clients' writes in one request.

## Mistakes in the runs

- `--skip-preload` parsed but did nothing in the first 1,000-machine runs. Six clients failed in the repeated preload.
- Distributing one command took four minutes, so the scheduled peak run missed its start. The repeat left time for only
  45 s at twice the peak and an eighth of the bulk data, and none for a second outage run after a ramp.
- Shards that were forked while their lab was killed were never resumed, which failed later clients' set-up.
