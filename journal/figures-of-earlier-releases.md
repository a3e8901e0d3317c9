# Figures of earlier releases

These comparisons stood in the manual until release 0.5.0. All but the last section ran on one 32-core AMD EPYC virtual machine, with every signature, proof check and fsync on.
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
