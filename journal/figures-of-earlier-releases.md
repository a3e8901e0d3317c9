# Figures of earlier releases

These comparisons stood in the manual until release 0.5.0. All but those on separate machines ran on one 32-core AMD EPYC virtual machine, with every signature, proof check and fsync on.
Commit 14a33d2 is release 0.2.0, and db20a57 is release 0.1.0. "Quiet" means that the machine ran nothing else.

## A pool of 60 labs and 120 nodes

This section and the next two compare commit 14a33d2 with release 0.1.0 (db20a57), in three alternating runs each. Both were built with
`CARGO_PROFILE_RELEASE_LTO=false CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16`. The machine was quiet, but its host was not: during the 100 s of
one run of all three sections, the virtual CPUs together waited 61 to 127 s for it (23 to 193 s with 0.1.0).

`peak` adds a read per two updates and a task per 25. **At 30,000 updates a second, one machine refuses nothing, and the put p99 is
193 to 274 ms.** The runs last only 8 s, and higher rates were not measured. The nodes, the 60 labs' tallies and all clients share the cores.

```sh
python3 benchmarks/main_job.py target/release/jesper-bench --rates 30000 --preload 60000 --seconds 8 --warmup 12s --timeout 3s
```

| Version | Put p50 / p99 | Get p50 / p99 | Range p99 | Task p99 | Refused | CPU per update, nodes + clients | Memory per node |
|---|---|---|---|---|---|---|---|
| 14a33d2 | 92 / 193 ms | 22 / 70 ms | 238 ms | 190 ms | 0 | 534 + 275 µs | 50 MB |
| | 71 / 274 ms | 21 / 145 ms | 504 ms | 274 ms | 0 | 546 + 279 µs | 51 MB |
| | 130 / 246 ms | 39 / 114 ms | 381 ms | 242 ms | 0 | 528 + 266 µs | 50 MB |
| 0.1.0 | 203 ms / timeout | 126 / 958 ms | 2,195 ms | 1,008 ms | 3,165 | 692 + 244 µs | 50 MB |
| | 86 / 205 ms | 31 / 168 ms | 295 ms | 229 ms | 0 | 580 + 227 µs | 48 MB |
| | 81 / 186 ms | 26 / 141 ms | 207 ms | 199 ms | 0 | 586 + 235 µs | 48 MB |

## Overload

One lab raises the total from 10,000 to 100,000 updates a second for 4 s. No other lab's update or read is refused, and their p99 stays
below 180 ms. **In two runs of three it rises by more than the target of 2 times,** because the burst uses up the cores that all labs share here.

```sh
jesper-bench run peak --labs 60 --shards 500 --preload 20000 --value-size 1024 --warmup 4s --timeout 2s \
    --rate 10000 --duration 8s --burst 90000
```

| Version | Other labs' update p99, before / in the burst | Their read p99 | Burst updates saved |
|---|---|---|---|
| 14a33d2 | 30 / 88 ms, **2.9x** | 15 / 27 ms, 1.8x | 38% |
| | 79 / 92 ms, 1.2x | 31 / 34 ms, 1.1x | 24% |
| | 32 / 174 ms, **5.5x** | 14 / 71 ms, **5.0x** | 25% |
| 0.1.0 | 30 / 116 ms, 3.9x | 18 / 41 ms, 2.2x | 58% |
| | 34 / 81 ms, 2.4x | 20 / 29 ms, 1.5x | 47% |
| | 32 / 172 ms, 5.4x | 19 / 63 ms, 3.3x | 46% |

## Against etcd

`jesper-bench compare etcd --duration 2s --runs 1 --case CASE`: six labs of four nodes and 16 shards, against five members
of Debian's etcd. Medians and ranges. etcd's gets varied by a factor of five, so the ratio compares Jesper's slowest run with etcd's fastest of six.

| Case and further options | Jesper, per second | Release 0.1.0 | etcd | Worst ratio |
|---|---|---|---|---|
| `put-1KiB --concurrency 4096` | 146,000 (130,000–180,000) | 143,000 (128,000–176,000) | 23,500 (18,700–27,400) | 4.7 |
| `get-1KiB --concurrency 2048` | 373,000 (276,000–416,000) | 385,000 (381,000–435,000) | 23,500 (12,800–71,700) | 3.8 |
| `range-100x1KiB --threads 16 --nodes-per-lab 5 --shards 32 --concurrency 256` | 18,400 (14,700–23,400) | 16,700 (13,700–26,600) | 11,600 (3,600–17,500) | **0.8** |

**Ranges miss the target of 2 times.** Against the etcd run directly before each, their ratio is 1.41 to 1.55.

## Commands of release 0.1.0

Against the `baseline` tag: quiet, medians and ranges of three alternating runs with
`--mib 128 --files 5000 --keys 50000 --versions 20000`.

| Milliseconds | Current | `baseline` |
|---|---|---|
| Cold `get` | 11 (11–14) | 55 (50–59) |
| Cold `put` | 16 (16–21) | 59 (57–59) |
| `sync` up, 50,000 files | 812 (801–1,067) | 3,237 (3,176–3,406) |
| `sync` down, 5,000 files | 359 (343–548) | 628 (614–657) |
| `sync` up, 128 MiB | 976 (870–1,039) | 1,108 (1,036–1,182) |
| `sync` down, 128 MiB | 175 (157–460) | 409 (368–411) |
| `snapshot verify --extract`, 128 MiB | 170 (119–414) | 118 (116–119) |
| `ls`, 50,000 keys | 227 (218–268) | 502 (444–554) |
| `ls` after deleting them | 13 (11–17) | 56 (55–77) |
| `snapshot create`, 50,000 keys | 337 (300–365) | 486 (480–490) |
| `rm -r`, 50,000 keys | 982 (977–1,121) | 2,588 (2,261–2,597) |
| `rm -r --purge`, 5,000 keys | 332 (312–453) | 532 (504–639) |
| `history`, 20,000 versions | 149 (123–161) | 493 (462–511) |
| `gc`, 5,000 values | 334 (321–355) | 2,044 (1,913–2,147) |

## Slow links

`python3 benchmarks/slow_link.py JESPER_BINARY`, as root: an MTU of 1,500 bytes, a round trip of 30 ms, a queue of 100 ms and CUBIC.
Each cell has the share of the link that carried file bytes, over three runs of a debug build on a busy machine. Headers limit it to 95%.

| Link | Files | Upload | Download | Release 0.1.0: upload / download |
|---|---|---|---|---|
| 10 Mbit/s | One of 20 MiB | 85–93% | 94% | fails / not run |
| | `sync`, four of 15 MiB | 95% | 95% | fails / not run |
| 50 Mbit/s | One of 20 MiB | 85–86% | 87–89% | 82–83% / 23–35% |
| | `sync`, four of 15 MiB | 87–91% | 92% | 83–84% / fails |
| 100 Mbit/s | One of 20 MiB | 74–77% | 80–82% | 72% / 40–52% |
| | One of 100 MiB | 91% | 89–90% | 75–90% / 60–68% |
| | `sync`, four of 15 MiB | 83–86% | 79–89% | 83–85% / 49–77% |

40 of these 42 transfers sent 1.05 times their size, headers included. Two uploads sent 1.10 and 1.15 times. A split, move or change
of writer during an upload repeats two to four chunks.

## Release 0.2.0 on separate machines

Every pool had 60 labs on one-core virtual machines in four sites, 80 ms apart, with three nodes and 25 shards per machine. The network's tunnels
and the kernel use more CPU time than the nodes. Processors differ by up to a factor of two, and hosts withheld up to half of a busy machine's time.
Clients ran open loop in their lab's site and verified every answer. Preloaded records had **2 KiB**, not 200 KB. Builds had no LTO, and latencies are in ms.

To repeat a run, start the first command on every machine, and collect the output directories in `RESULTS`. A plan gives
each step's start time, rate and duration; the tables state those that ran. [Benchmarks](../docs/internals/benchmarks.md#scale-scripts) lists the steps.
The sites had 16, 16, 16 and 12 consecutive servers, and 6, 3, 3 and 4 clients with two cores.

```sh
cd scripts/scale
python3 run_machine.py capacity.plan --servers 60 --clients 16 --machines 60 --index I --host-pattern 'host{}' --threads 1 \
  --sites 0:0,6:10,9:22,12:38 --start-at UNIX_TIME --dir POOL --output OUTPUT --layout "--seed scale --labs 60 --nodes-per-lab 1-5
  --limit split_byte_count=2000000000 --limit split_updates_per_second=300 --limit repair_bytes_per_second=20000000"
python3 summarize.py RESULTS --interface INTERFACE
```

The pool of 300 servers had `--nodes-per-lab 6-24`, and 24 clients with eight cores, `--threads 3` and `--sites 0:0,9:10,14:22,19:38`.

The `peak` workload after prepared splits and a ramp. Each row is one run, and no operation was refused. Rows with equal rates ran on different machines.

| Servers | Updates/s | Seconds | Commit | Put p50 / p99 | Owners within 250 | Slowest owner | Get p99 | Range p99 | Median / highest CPU | Packets per update |
|---|---|---|---|---|---|---|---|---|---|---|
| 60 | 4,500 | 180 | `8370185` | 111 / 208 | 60 | 237 | 196 | 247 | 55 / 84% | 25 |
| 60 | 4,500 | 180 | `8370185` | 110 / 206 | 58 | 315 | 196 | 251 | 50 / 84% | 25 |
| 60 | 6,000 | 180 | `14a33d2` | 120 / 266 | 55 | 352 | 231 | 282 | 64 / 97% | 23 |
| 60 | 6,000 | 180 | `14a33d2` | 115 / 223 | 58 | 303 | 212 | 256 | 65 / 84% | 23 |
| 60 | 9,000 | 30 | `14a33d2` | 147 / 745 | 31 | 1,736 | 372 | 520 | 80 / 99% | 20 |
| 60 | 9,000 | 30 | `14a33d2` | 133 / 933 | 26 | 1,769 | 344 | 479 | 75 / 98% | 20 |
| 300 | 15,000 | 60 | `73c1fe9` | 110 / 155 | 60 | 188 | 198 | 245 | 38 / 74% | 25 |
| 300 | 22,500 | 60 | `73c1fe9` | 113 / 198 | 57 | 1,556 | 225 | 249 | 46 / 88% | 22 |
| 300 | 30,000 | 60 | `73c1fe9` | 118 / 270 | 55 | 630 | 243 | 262 | 56 / 97% | 20 |

**The bottleneck is CPU time for packets** on the busiest labs' machines and on the slowest ones. A small lab has no other machine for its writers.

Of the 52,000 pairs among 324 machines, 29,000 communicated, and at most 213 more began to in a minute. If each machine keeps its 180 peers,
1,000 machines have 90,000 pairs. [An earlier run](scaling.md) of that size lost network links, probably because of its pairs.

**Disks are uneven at this data size.** The fullest node held 3 times the mean on 60 machines, and 5 times on 300, where some nodes had no replica.
Shards this small count as equal for [balancing](../docs/internals/reconfiguration.md#balancing). A bulk load has not been measured with replica groups.

## The manual at commit 6abd8f41

These figures were [measured again or removed](final-figures.md) for release 0.5.0. "Shared" means a load average of 40 to 140.

| Sections | Measured on |
|---|---|
| The main job | Release 0.5.0 (commit 5f8e6a8) |
| The main job at 40,000 a second, ranges against etcd | Release 0.5.0 (commit a506c8b), without LTO |
| Puts and gets against etcd | Release 0.5.0 (commit 480b438), without LTO |
| Overload, signatures | Release 0.2.0 (commit 14a33d2), without LTO |
| Cold reads, written bytes and uploads under "Store" | Release 0.2.0 (commit f19fa41) |
| Large values | Release 0.5.0, without LTO |
| Slow links | Release 0.2.0 (commit b4fb9dc) |
| The notes on fsync and `rm -r` under "Commands" | Commit d87b5ec or earlier, before replica groups |
| All others | Release 0.1.0 (db20a57) or earlier, before replica groups. Those that verify signatures used a verifier that was up to 1.8 times as fast |

### The main job

60 labs, 120 nodes and all clients on one quiet machine, with the default release profile. After a preload of 1 million records and a warm-up of 20 s,
15,000 updates a second are offered for 15 s, and every answer is checked. The virtual CPUs together waited 2 to 8 s per run for their host.

```sh
cargo build --release --locked -p jesper -p jesper-bench
ulimit -n "$(ulimit -Hn)"
python3 benchmarks/main_job.py target/release/jesper-bench --rates 15000 --seconds 15 --warmup 20s --preload 1000000
```

| Run | Saved per second | Refused | Put p50 / p99 | Get p50 / p99 | CPU per update, nodes + clients | Memory of all nodes |
|---|---|---|---|---|---|---|
| 1 | 14,951 | 0 | 36 / 123 ms | 10 / 32 ms | 1,158 + 409 µs | 7.5 GB |
| 2 | 14,949 | 0 | 31 / 102 ms | 9 / 25 ms | 1,162 + 410 µs | 7.4 GB |
| 3 | 14,894 | 0 | 36 / 126 ms | 9 / 25 ms | 1,168 + 410 µs | 7.5 GB |

A commit holds 1.8 to 1.9 updates here. Commits grow with the rate, which lowers the CPU time per update.

With `--rates 40000 --seconds 8 --warmup 12s --preload 200000`, three runs of each build refused nothing. **Only the optimized build keeps every owner within 250 ms.**

| Build | Saved per second | Slowest owner's put p99 | CPU per update, nodes + clients |
|---|---|---|---|
| Default | 34,500 to 39,000 | 426 to 2,884 ms | 454 + 212 µs |
| `scripts/build-optimized` | 39,000 to 39,100 | 162 to 184 ms | 405 + 216 µs |

### Against etcd

`jesper-bench compare etcd --duration 2s --runs 1 --case CASE`: six labs of four nodes and 16 shards, against five members
of Debian's etcd. Medians and ranges. etcd's gets varied by a factor of two, so the ratio compares Jesper's slowest run with etcd's fastest of six.

| Case and further options | Jesper, per second | etcd | Worst ratio |
|---|---|---|---|
| `put-1KiB --concurrency 4096` | 170,000 (140,000–175,000) | 24,100 (21,200–25,900) | 5.4 |
| `get-1KiB --concurrency 2048` | 292,000 (254,000–321,000) | 42,600 (28,700–61,200) | 4.2 |
| `range-100x1KiB --concurrency 256` | 36,000 (33,800–37,600) | 15,400 (13,200–16,100) | 2.1 |

Against the etcd run directly before each, the ratio is 6.6 to 7.3 for puts and 4.8 to 8.9 for gets, **below the target of 10,** and 2.5 to 2.6 for ranges. Their 20,000 records fit into the nodes' cache; without it a range takes about a third more CPU time.

### One owner with 30 million records

Quiet, one run of 60 s on 36 nodes with the default shard limits. It needs up to 76 GB of disk, 57 GB of memory besides the
page cache, and seven minutes. Every p99 is below the target of 50 ms, although 11 single seconds were above it, at up to 90 ms.

```sh
jesper-bench run peak --labs 6 --nodes-per-lab 6 --owners 1 --shards 32 --preload 30000000 --value-size 32 \
    --rate 50000 --tasks-per-update 0 --warmup 4s --duration 60s
```

| Operation | Per second | p50 | p99 | Maximum |
|---|---|---|---|---|
| Put or delete | 50,004 | 14.6 ms | 45.6 ms | 132 ms |
| Fresh proved get | 23,725 | 11.1 ms | 38.9 ms | 171 ms |
| Proved range of 100 keys | 1,251 | 6.4 ms | 32.3 ms | 149 ms |

Nothing was refused and no promise was violated. During those 60 s the pool finished 16 splits or moves, 6 writer
handovers, 8 checkpoints and 6 compactions, and transferred 2.3 GB. The preload saved 129,000 records a second.

**With retention, the target of 25 ms is missed.** One run of `benchmarks/history.py BINARY owner --records 25000000 --rate 50000 --seconds 60 --nodes-per-lab 6`, without LTO and on a shared host,
had a put p50 of 17 ms and a p99 of 69 ms. In one quiet run of `benchmarks/rolling_restart.py`, a replica of 4.5 million records served 3.5 s after its start, in 730 MB.
In the last 10 of 30 minutes of `history.py BINARY overwrites --rate 500`, on a busy machine, the quota stayed within about 2% of its mean and the nodes' memory within 13%.

### Tree

Quiet. 30 million leaves with 32-byte keys, one core, medians and ranges of three runs whose rates differ by up to 60%. The
comparison is `jesper-bench compare tree`; the rest is `cargo run --release --bin costs` in `experiments/tree-designs`.

| Figure | Batch of 1 | 100 | 10,000 |
|---|---|---|---|
| Updates a second | 118,000 | 366,000 | 554,000 |
| Against commonware's QMDB with the same proofs (current, ordered) | 3.8x (3.6–4.2) | 2.5x (2.16–2.83) | 2.5x (2.17–2.75) |
| Update cost against 1 million leaves | 1.3x | 1.4x | 1.5x |

Each version is released before the next batch. That spares reference counting, which would add 18 to 32% to batches of 100 and 10,000.
QMDB's variant that proves neither current values nor absence (`--variant any-unordered`) was 1.2 to 1.6 times as fast in batches
as an earlier version of this tree, on a shared machine.

A leaf takes 152.6 resident bytes. A point proof is made in 4.7 µs and verified in 6.4 µs. A proof of 100 keys has 7.6 KB, is made in
17 µs and is verified in 35 µs. On 2,000 cold shards of 1,000 leaves that retain eight versions each, a commit of 1 / 3 / 10 updates
spends 5.7 / 8.7 / 19 µs in the tree (`--bin shards -- --leaves 2000000`).

| Point proofs of all 30 million keys (`--bin proof_sizes`) | Mean | Largest |
|---|---|---|
| The tree above, whose records have one size | 930 bytes | 1,143 bytes |
| Random sizes, 10% tombstones and 30 million sequences | 1,031 bytes | **1,262 bytes; 476 keys exceed 1,200** |

The second row misses the target of 1,200 bytes, and so would any encoding: the hashes and summaries of its deepest path hold about
1,201 bytes of information without the top summary (`--bin proof_entropy`).

### Signatures

Shared, on commit 14a33d2, medians of three runs of `cargo run --release` in `experiments/ed25519-equations`. ed25519-zebra verifies
a signature in 29 µs alone, and in 22, 19, 28 or 14 µs in a batch of 4, 16, 64 or 256.

### Store

A replica with 3.3 million records of 1 KiB in 48 shards (`scripts/measure-restart`, quiet). Two other replicas are
down, so every quorum needs the restarted one.

| Figure | Result |
|---|---|
| From a restart after SIGKILL to 16 proved reads and a saved put, six restarts with a warm or cold page cache | 1.7–2.6 s |
| Disk use per retained byte | 1.26–1.27 |

The worst case, for the store alone: the same records with one update per commit, and the longest log that precedes a
checkpoint (`cargo run --release -p jesper-store --example measure_store -- --insert-commit-size 1`, quiet, on disk, one run).

| Figure | Result |
|---|---|
| Opening the store, with 1 GB to replay, with a warm / cold page cache | 5.6 / 5.1 s |
| Disk use per byte of the values, under sustained load | 1.44–1.47 |
| Longest checkpoint or compaction step on the main thread | 2.4 ms |
| CPU per overwrite, with 1,000 updates per commit / with one | 10 / 21 µs |

Cold reads: six nodes, each on an emulated disk that serves one request per 2 ms, with 150,000 evicted records of 2 KiB. The
offered gets are 70% of the five replicas' operations, beside 20 puts a second. Three runs, shared:
`benchmarks/cold_reads.py measure JESPER POOL --records 150000 --seconds 10`, after `load`.

| Figure | Result |
|---|---|
| Gets a second, of 1,750 offered | 1,664–1,740, with a p99 of 0.2–1.0 s |
| Put p99 alone / beside the gets | 13–14 / 18–23 ms |

Written bytes: `jesper-bench run uniform --reads-per-update 0 --tasks-per-update 0` on six nodes, 500 MB of values and then over a minute without load, one shared
run each. Sizing has the causes.

| Updates a second | Bytes written per saved byte |
|---|---|
| 6,000 | 6.8 |
| 1,500 | 10.8 |

One `jesper put` of 256 MiB to six nodes on one machine, at a load average of 11:

| Data directories | MB/s |
|---|---|
| On tmpfs, two uploads | 681–752 |
| On one disk, six uploads. Six `dd` processes with `oflag=dsync` reach 271 each there | 228–339 |

### Commands

Quiet, one run, on disk: `scripts/measure commands target/release/jesper --mib 512`. Each time includes starting the process and
connecting. The `job` commands were timed on a shared machine.

| Input | Command | Time |
|---|---|---|
| One value of 1 KiB | `get` / `put` | 10 / 16 ms |
| | `demo` / `job submit --wait` / each of the 30 other commands | 1.0 s / 0.3 s / 6 to 75 ms |
| 50,000 files of 4 KiB | `sync` up / unchanged / down | 2.0 / 0.4 / 3.2 s |
| | `snapshot create` / `export` / `verify --extract` | 0.3 / 1.4 / 3.8 s |
| | `rm -r --purge` / `gc` of as many expired values | 3.5 / 2.8 s |
| One file of 512 MiB | `put` / `get -o` / 100 bytes from its middle | 3.4 s / 1.5 s / 18 ms |
| | `sync` up / down / `rm --purge` | 3.9 / 0.38 / 0.05 s |
| 1 million keys | `sync` up / `ls` / `rm -r` / `ls` afterwards | 13 s / 4.2 s / 17 s / 15 ms |
| | `ls --proof` / `verify` | 4.7 / 1.7 s |
| | `snapshot create` / `ls --snapshot` / `get --snapshot` | 4.2 s / 4.4 s / 27 ms |
| 100,000 versions | `history` / `rm --purge` | 0.6 / 0.3 s |
| 1 million versions, in one run of `benchmarks/history.py` | `get --version 5` / `gc` of the 99 oldest / the slowest put meanwhile | 13 / 80 / 35 ms |

Both tables show `get -o`, `sync` down, `export` and `--extract` without the fsync of their output. On a busy shared machine, it raises
the time for 10,000 files of 4 KiB from 1.0 s to 2.7–3.3 s for `sync` down, and from 0.8–1.0 s to 5.1–8.9 s for `--extract`.

Both tables show `rm -r` with its deletes on one thread. It now uses four, and removes 100,000 keys in 1.0–1.2 s instead of 2.0–2.7 s
on a shared machine.

On 500,000 private keys (8 cores of a busy shared machine, no link-time optimization, three runs), `du` takes 1.6 to 1.8 s, `find --name --where` 2.0 to 2.1 s,
and `ls --depth 1` of their 50 directories 0.03 s, each in under 40 MB. `cp -r` and `mv` of 10,000 of them took 1.3 and 1.7 s.

`ls --proof` and `verify` hold the whole proof in memory, which is 1.2 GiB here. No other command exceeded 200 MiB. A large
upload into one shard is bound by its writer's core, which encrypts and sends five copies.

### Large values

Quiet, 80 ms between six labs of one node, one file of 2 GiB, stores in memory, and the socket buffers of `deploy/60-jesper.conf`. Ranges cover three runs of
`benchmarks/large_values.py`, and include each command's start and TCP's slow start.

| Step | MB/s | Goal |
|---|---|---|
| Put, 1 Gbit/s uplinks; the owner sends 1.01 bytes per byte | 98 to 99 | 105, missed |
| Put, unlimited uplinks | 171 to 180 | 300, missed |
| Get into a file | 285 to 372 | 600, missed |
| Repair, one run | 250 | 180 |

Beside an upload at 1 Gbit/s, the median of small puts rises from 100 to 117 ms, and their p99 from 307–364 to 352–450 ms, or 1.1 to 1.4 times.

`scripts/measure compare_seaweedfs target/release/jesper` compares the S3 gateway with SeaweedFS 4.18 on one disk, without added delay. Both confirm a put with three synced copies; Jesper writes five, and encrypts.
SeaweedFS syncs through a file attribute, once per write call, which costs it most on small values. MB/s, as the median and range of three alternating runs:

| Case | Jesper | SeaweedFS |
|---|---|---|
| Put 200 KB, 32 at a time | 219 (190–219) | 26 (26–39) |
| Get 200 KB, 32 at a time | 866 (803–947) | 1,027 (829–1,099) |
| Put 1 GiB | 138 (119–306) | 236 (231–238) |
| Get 1 GiB | 1,873 (1,658–1,968) | 887 (747–906) |

### S3 gateway

MB/s with default client settings: medians and ranges of three runs, and the share of the native client's rate. A client's
limit is its median against a server that does no work. Get writes a file, and stream discards the bytes.

One file, quiet, with rclone 1.73: `scripts/measure s3_throughput target/release/jesper --mib 384`.

| Client | Put | Get | Stream | Client's limits |
|---|---|---|---|---|
| `jesper` | 156 (154–170) | 1,643 (1,461–1,789) | 1,825 (1,805–1,913) | |
| curl | 152 (149–154), 98% | 779 (687–810), 47% | 1,446 (1,281–1,472), 79% | 1,517 / 709 / 3,069 |
| rclone | 112 (106–120), 72% | 404 (401–411), 25% | 1,060 (1,053–1,099), 58% | 235 / 430 / 1,603 |
| boto3 `put_object`, `get_object` | 117 (114–118), 75% | 949 (815–1,021), 58% | 1,380 (1,279–1,432), 76% | 439 / 1,458 / 3,344 |
| boto3 `upload_file`, `download_file` | 93 (85–98), 60% | 352 (340–381), 21% | 404 (391–434), 22% | 93 / 433 / 510 |

The gateway can take 98% and deliver 79% of the native rate. **No S3 client writes one file to disk at 70% of it.** curl,
rclone and `download_file` do not reach that against a server that does no work either.

Four concurrent files, shared (load average 30 to 45): `scripts/measure s3_throughput target/release/jesper --mib 208 --files 4`.

| Client | Put | Get | Stream | Client's limits |
|---|---|---|---|---|
| `jesper` | 145 (140–149) | 1,741 (1,272–1,842) | 2,684 (2,411–2,847) | |
| curl | 140 (124–151), 97% | 1,867 (1,731–1,980), 107% | 2,125 (1,921–2,571), 79% | 4,415 / 1,710 / 4,982 |
| rclone | 136 (122–137), 94% | 1,193 (1,143–1,219), 69% | 1,978 (1,729–2,008), 74% | 928 / 1,198 / 3,018 |
| boto3 `put_object`, `get_object` | 134 (130–141), 92% | 1,089 (736–2,266), 63% | 2,154 (1,652–2,752), 80% | 1,316 / 3,638 / 8,991 |
| boto3 `upload_file`, `download_file` | 128 (125–130), 88% | 1,035 (1,025–1,151), 59% | 1,413 (1,300–1,553), 53% | 310 / 1,114 / 1,161 |

### Jobs

`python3 benchmarks/pipeline.py` runs a split, 16 maps and a reduce with pandas, four at a time and with `--verify none`. On 8 cores of a busy shared machine, without
link-time optimization, five rounds took 8.2 to 9.7 s on the pool and 4.9 to 5.7 s locally: 1.5 to 1.8 times as long. The first round, in which every worker loads the environment, took 27 s.

`cargo test --release -p jesper --test cli -- --ignored --nocapture NAME`, one run each.

| `NAME` | Result |
|---|---|
| `measure_recount`, 300,000 receipts (quiet) | 44,000 / 76,000 / 151,000 / 274,000 receipts a second on 1 / 2 / 4 / 8 cores |
| The same with `RECEIPT_COUNT=3000000` (shared, tmpfs) | 49,000 / 89,000 / 163,000 / 316,000, in at most 88 MB |
| In that run, a tier claim of 100,000 receipts | 156 MB; exported in 8.6 s and verified in 7.8 s on one core, in 510 MB |
| `measure_job_with_kills` (shared, 8 cores): 10,000 Python tasks, 16 kills | 130 s, with the output of a local run |

The recounted receipts have five worker keys and one acceptor key per requester, and no signature chains, so every signature is verified.

`measure_retry_storm` (quiet, no link-time optimization) has 30 nodes with three down, and 2,000 new tasks a second for 10 s per row. A tenth of the tasks
belong to a shard without a quorum and finish after the restart. All tallies and a recount were exact 5.3 to 5.7 s after it.

| p99 of 1 KiB writes | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| No tasks | 6.8 ms | 3.6 ms | 4.0 ms |
| One attempt per task | 8.5 ms | 5.0 ms | 5.0 ms |
| Storm: 6 to 11 attempts per task | 11.3 ms | 8.4 ms | 7.3 ms |
| Storm against one attempt / against no tasks | 1.3 / 1.7 | 1.7 / **2.3** | 1.5 / 1.8 |
| Storm sent to all three nodes of each requester, which the client library avoids | 17.7 ms | 7.0 ms | 6.3 ms |

In run 1 the virtual CPUs waited 111 s for their host, against at most 1.5 s in the others.

The cost of 2,000 tasks a second among 60 labs, beside 20,000 updates a second:
`python3 benchmarks/task_cost.py target/release/jesper-bench`, built without LTO. The machine ran nothing else, but its host was
busy, which raised the tails. The job threads' figure leaves out the core threads' work on receipts' commits and tallies' reads.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Cores of the job threads, with all 60 tallies | 3.16 | 3.26 | 2.98 |
| Cores of all node threads | 16.5 | 17.4 | 16.9 |
| Put p50 / p99 | 129 / 2,490 ms | 118 / 254 ms | 92 / 201 ms |
| Task p50 / p99 | 162 / 2,884 ms | 147 / 438 ms | 112 / 270 ms |
| Wait of the virtual CPUs for their host | 290 s | 231 s | 162 s |

### Faults

`python3 tests/promises/measure_faults.py CASE`, with `JESPER_BINARY` set, on one 32-core machine at 2,000 updates and
1,000 reads a second. All cases but the first are single runs beside other work. No history had a violation.

| Case | Conditions | Result |
|---|---|---|
| `slow-replica` | One shard; p99 during the fault over p99 before it, in four runs. Quiet, without link-time optimization | Replica stopped for 90 ms of every 100: puts at most 1.2x, gets 0.7x to 1.9x (at most 4.9 ms). Paused: at most 1.0x. Killed: gets at most 1.04x; puts at most 1.03x in three runs and **2.2x** in one (8.7 ms), whose fault-free windows varied from 3.9 to 9.6 ms. The target is 2x |
| `failover --records 1000000` | One shard | The first write is saved 0.06 s after a kill and 1.78 s after a pause. All puts of the pause's first second are saved within 2.11 s |
| `failover --records 1 --shard-records 200` | The load splits its owner's range into about 60 shards on two writers | All puts of the pause's first second are saved within 2.12 s; none is refused |
| `restart --rate 1000` | All 16 nodes, on four cores, are killed and started again after 4 s | None of 30,811 puts and gets is refused. The first answer comes 0.3 s after the start |
| `forks` | 120 nodes; 10 forks each: never read, overwritten, at an old counter, up to 3 ms after a split is requested, and in an outage. There each shard's first replica is killed within 10 ms of its fork, and 12 more nodes amid those forks | None missed. Evidence at the first node within 10 ms, and at every lab within 12 ms |
| `writer-forks` | 120 nodes; 10 running writers give one replica a second head. That replica is killed about 10 ms after it rejects the head, unless it is one of the liars (1 of 10) | None missed. Evidence at the first node within 4 ms, and at every lab within 7 ms, so before the kill |
| `repair --rate 3000` | 12 of 120 nodes destroyed and retired, three of them of one shard; 200,000 preloaded records of 1 KiB. That shard's other two replicas are killed before the final reads | All 151 shards have five copies after 4.9 s. Nothing was lost; 3 ranges are reported as possible loss, and so need `jesper accept-loss` |
| `full-disk --rate 1000`, and with `--full-seconds 45` | The file system of all 16 nodes, a tmpfs, is full for 13 s / 45 s | No get was refused, and all 10,436 / 43,841 refused puts named the full disk |

### Python

From `python benchmarks/python_client.py target/release/jesper`: one Python process and 16 nodes on one 32-core machine, with
new encrypted values. **The machine was shared with other builds and tests** (load average 40 to 105), so rates vary by a factor of two
between runs. The Rust client has the same concurrency, but keeps its watermarks in memory.

| 1 KiB values, three alternating runs on the shared machine | Python | Rust client |
|---|---|---|
| `put_many` of 100,000, a second | 41,200; 48,100; 40,500 | 45,200; 53,100; 26,200 |
| `get_many` of 100,000, a second | 35,700; 55,000; 45,000 | 40,300; 36,400; 33,500 |
| `put` from 4,096 asyncio tasks, a second | 21,100; 28,200; 32,000 | as for `put_many` |
| `list` of a million keys, and `jesper ls` | 6.6 s; 5.6 s; 5.7 s | 4.9 s; 5.0 s; 5.6 s |

| One run on the shared machine | 1 KiB | 128 MiB |
|---|---|---|
| `put`, `put_file`, `put_stream` | 32 to 47 ms | 1.3 to 1.6 s |
| `get`, `get_stream`, `open_reader` | 1 to 2 ms | 0.12 to 0.34 s |
| pandas `to_parquet`; `read_parquet` | 73 ms; 36 ms | 1.8 s; 1.1 s |
| zarr write; read, in chunks of 256 KiB | 102 ms; 9 ms | 1.7 s; 1.0 s |

In that run, among a million keys, a watch saw 100 changes 0.5 s after their `put_many` started, `get_many` read 15,500 values a second
from a snapshot, and `restore_prefix` restored 6,700.

### Change feed

| 100 changes among | From the first put until all are seen | From a stored cursor | Received | Received in 35 idle seconds |
|---|---|---|---|---|
| 10,000 keys | 67 to 104 ms | 2 to 9 ms | 51 KB | 0.6 KB |
| 1,000,000 keys | 60 to 72 ms | 5 to 11 ms | 78 to 91 KB | 1.2 KB |

These are five runs of `cargo run --example measure_watch -- WRITER_CONFIG WATCHER_CONFIG KEY_COUNT`, with open connections. Client and
nodes were `dev` builds, with six local nodes on a busy 32-core machine.

### Idle nodes

150 nodes of release 0.1.0 on four cores of a busy 32-core host, one run. 18 MB of the resident memory is code that all nodes share.

```sh
jesper dev up --dir pool --labs 60 --nodes-per-lab 1-4 --detach
jesper-bench run peak --dir pool --shards 1250 --preload 100000 --value-size 256 --rate 500 --duration 1s --tasks-per-update 0
sleep 50; python3 benchmarks/idle_cost.py jesper pool --seconds 50
```

| Median / maximum | Percent of a core | Resident MB | Of that, anonymous MB |
|---|---|---|---|
| Ordinary node | 0.41 / 0.44 | 25.2 / 25.5 | 7.5 / 7.7 |
| Directory node | 0.52 / 0.62 | 28.2 / 29.5 | 10.2 / 11.7 |
| Tally node | 0.66 / 0.80 | 30.5 / 32.1 | 12.0 / 13.3 |

Lineages and certified sizes are in temporary files. Directory and tally nodes still keep about 1 KB per shard of the pool in memory, so
with 25,000 shards both would exceed 30 MB.

### Disk traffic

Bytes that all nodes write per byte of saved 2 KiB values. The first two columns are measured on six nodes.

| Cause | Syncs of 300 KB | Syncs of 13 KB | Rule |
|---|---|---|---|
| Log entries | 6.6 | 6.9 | Six copies with their headers, and about 200 bytes per commit |
| Padding | 0.1 | 2.2 | 4 KiB per sync |
| Zeros | 0 | 1.5 | As much as the entries, while syncs average at most 8 KiB |
| Checkpoints | 0.01 | 0.05 | On a node with millions of records, a third of the entries: 2.3. Expiries add up to 50 KB a second, and purges, also of expired large values' chunks, up to 5 MB |
| Compaction | 0 | 0 | Without ample space, up to one more copy of the entries |
| Total | 6.8 | 10.8 | |

### CPU

A lab's own nodes write its shards, so the busiest lab sets the need. The costs come from the peak mix on 60 machines, and
include its reads, tasks, the kernel and the test network. They are for 6,000 updates/s; larger commits lower them at higher rates.

| Machines | Cores per 1,000 updates/s | Cores for twice the peak |
|---|---|---|
| Whole pool, 1.7 updates a commit | 6.5 | 650 for 100,000 updates/s |
| Busiest lab, with its share of replicas | 1.3 | 33 for 25,000 updates/s |

With **one core per node**, the busiest lab's 80 nodes would be about 40% busy.
