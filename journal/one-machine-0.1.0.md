# One-machine figures of release 0.1.0

These figures are from commit db20a57, which had commit epochs and no replica groups. The 44,000 updates a second
failed three runs of three on another host. "Quiet" means that the 32-core virtual machine ran nothing else.

## A pool of 60 labs and 120 nodes

Quiet, on a CPU without AVX-512. `peak` adds a read per two updates and a task per 25. **One machine saves 44,000 updates a second
with a put p99 under 250 ms. It misses that latency at the real peak of 50,000,** and refuses operations there if its host is busy.
The limits are CPU time, which the nodes, the 60 labs' tallies and all clients share, and the disk, which takes up to 480 MB/s.

With 2,040 shards and 2 million preloaded records of 1 KiB, one run of 45 s per row. The warm-up is 40 s, or 10 s up to 30,000 a second.
No run had a violation. The host wait is how long the virtual CPUs together waited for their host, set-up included.

```sh
python3 benchmarks/main_job.py target/release/jesper-bench --rates 15000 30000 --warmup 10s
python3 benchmarks/main_job.py target/release/jesper-bench --rates 44000 50000
```

| Updates a second | Put p50 / p99 | Get p50 / p99 | Range p99 | Task p99 | Refused | CPU per update, nodes + clients | Memory per node | Host wait |
|---|---|---|---|---|---|---|---|---|
| 15,000 | 42 / 118 ms | 10 / 31 ms | 35 ms | 94 ms | 0 | 1,163 + 386 µs | 69 MB | At most 106 s |
| 30,000 | 95 / 250 ms | 31 / 158 ms | 130 ms | 262 ms | 0 | 571 + 228 µs | 77 MB | At most 106 s |
| 44,000 | 112 / 199 ms | 88 / 172 ms | 91 ms | 213 ms | 0 | 404 + 159 µs | 88 MB | 5 s |
| 44,000 | 117 / 207 ms | 95 / 186 ms | 104 ms | 227 ms | 0 | 408 + 161 µs | 88 MB | 9 s |
| 44,000 | 125 / 240 ms | 100 / 209 ms | 141 ms | 287 ms | 0 | 408 + 163 µs | 90 MB | 81 s |
| 50,000 | 178 / 2,720 ms | 131 / 827 ms | 860 ms | 1,180 ms | 0 | 384 + 153 µs | 98 MB | 2 s |
| 50,000 | 266 ms / timeout | 164 / 1,163 ms | 1,311 ms | 1,802 ms | 123,640 | 400 + 165 µs | 98 MB | 220 s |
| 50,000 | 373 ms / timeout | 256 / 2,327 ms | 2,228 ms | 2,589 ms | 121,445 | 408 + 164 µs | 97 MB | 325 s |
| 50,000 | 1,040 ms / timeout | 434 ms / timeout | timeout | timeout | 461,056 | 440 + 189 µs | 91 MB | 429 s |

![Put and get latency against the update rate: the median run at 44,000, and the run with the least host wait at 50,000](latency-against-load.svg)

With 12 nodes killed for 15 of the 45 s (`--fault kill`, one run each), nothing was lost. An operation on a shard without a quorum waits
for the restart or until its timeout. **The p99 target is missed in both runs.**

| Updates a second | In the outage, with a quorum: put p50 / p99 | Get p99 | Whole run: put p99 | Task p99 | Refused |
|---|---|---|---|---|---|
| 30,000 | 82 / 256 ms | 199 ms | 250 ms | timeout | 2,082 |
| 40,000 | 124 / 942 ms | 639 ms | 1,999 ms | 6,160 ms | 12,049 |

With 1.12 updates per commit, an update costs 741 + 109 µs of CPU near the machine's capacity (one run: `--workload uniform --rates 28000
--shards 14000 --preload 120000 --seconds 10 --warmup 4s --reads-per-update 0 --tasks-per-update 0`). That is 1.4 times the estimated floor
of 0.6 ms for a commit's 7 signatures, 13 verifications and 12 messages. That floor ignores the signatures and packets that different shards'
commits share. **With spare cores the cost is higher,** because nodes then run shorter rounds: 1,247 + 202 µs at 15,000 a second on 3,800 shards (shared).

## Overload

Quiet, one run per row, with the generator on the same cores. No run had a violation.

```sh
jesper-bench run peak --labs 60 --shards 2000 --preload 120000 --value-size 1024 --warmup 4s --timeout 4s \
    --rate RATE --duration 20s [--burst RATE]
```

**At 100,000 updates a second the pool saves as much as just above its capacity.** Rates divide by the time until the last
operation finished, which understates the second. There the generator's threads fall up to 5 s behind their schedule, so the
pool itself is offered between 84,000 and 100,000. That is about twice the 44,000 that meet the latency target, but **less than
twice its highest throughput**.

| Offered updates a second | Until the last answer | Saved a second | Peak memory per node | Failovers |
|---|---|---|---|---|
| 60,000 | 20.4 s | 58,200 | 63 MB | 1 |
| 100,000 | 23.9 s | 58,100 | 67 MB | 0 |

With `--burst` and `--duration 16s`, one lab raises the total to 100,000 updates a second for 8 s. No other lab's operation is
refused, and their p99 stays below 250 ms. **On a lightly loaded pool it rises by more than the target of 2 times,** because the
burst uses up the machine's spare cores, and all nodes then lengthen their commit epochs.

| Base rate | Other labs' update p99, before / in the burst | Their read p99 | Burst updates saved |
|---|---|---|---|
| 10,000 | 34 / 151 ms, **4.4x** | 18 / 41 ms, **2.3x** | 46% |
| 25,000 | 155 / 194 ms, 1.3x | 65 / 137 ms, **2.1x** | 48% |
| 40,000 | 186 / 212 ms, 1.1x | 157 / 194 ms, 1.2x | 55% |

## Against etcd

Quiet. `jesper-bench compare etcd --duration 3s --case CASE`: six labs of four nodes and 16 shards, against five members
of Debian's etcd 3.4.23. Medians of three alternating runs. CPU includes the clients.

| Case and further options | Jesper, per second | etcd, per second | Ratio | CPU per operation, Jesper / etcd |
|---|---|---|---|---|
| `put-1KiB --concurrency 4096` | 151,800 | 26,200 | 5.8 | 111 / 482 µs |
| `get-1KiB --concurrency 2048` | 400,600 | 61,500 | 6.5 | 52 / 424 µs |
| `range-100x1KiB --threads 16 --nodes-per-lab 5 --shards 32` | 35,200 | 17,100 | 2.06 | 0.85 / 1.50 ms |
| `put-200KiB --max-put-mib 1024` | 1,890 | 911 | 2.07 | 4.9 / 7.6 ms |

The last two margins are smaller than the differences between runs. The six copies of the 200 KiB puts make 2.3 GB/s. The
disk's limit, measured four times on another occasion, was 2.3 to 3.1 GB/s for a few seconds
(`experiments/sync-cost`: `sync_cost 24 2000000 0 3 fallocate` and `sync_cost 4 8000000 0 3 fallocate`).
