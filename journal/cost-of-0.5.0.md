# What release 0.5.0 costs in speed

The release adds safety rules, and moves the node's event loop into a crate of its own. We compared b227cc0 with fc792cd, the commit before that work.
The fixes and the extraction were measured only together, so no difference below can be attributed to one of them.

**The main job's comparison is inconclusive, because the host was busy.** The median node CPU time per update rose from 570 to 659 µs (16%),
but fc792cd alone ranged from 532 to 845 µs. At a low load, the wide-area benchmark shows no cost beyond the variation between its runs.

## Method

A new virtual machine that ran nothing else: 32 AMD EPYC cores, 128 GiB, Linux 6.18, ext4. Its host had other tenants. The commits alternated, three runs each,
and none was repeated or left out. Each commit's first run directly followed its two [wide-area runs](wide-area-benchmark.md).

```sh
cargo build --release --locked -p jesper -p jesper-bench
ulimit -n "$(ulimit -Hn)"
python3 benchmarks/main_job.py target/release/jesper-bench --rates 30000 --preload 60000 --seconds 15 --warmup 12s --timeout 3s
```

## The main job

In the order of execution. Every run passed the check of its answers. Latencies are p50 / p99 in milliseconds.

| Commit | Saved per second | Refused | Put | Get | Range | Task | CPU µs per update, nodes + clients | Updates per commit | Memory of all nodes |
|---|---|---|---|---|---|---|---|---|---|
| fc792cd | 29,731 | 0 | 86 / 170 | 21 / 53 | 60 / 176 | 79 / 166 | 570 + 260 | 3.55 | 6.2 GB |
| b227cc0 | 21,380 | 66,525 | 467 / 4,260 | 256 / 3,375 | 606 / 6,029 | 451 / 4,063 | 659 + 321 | 3.96 | 7.3 GB |
| fc792cd | 28,163 | 7,174 | 381 / 3,015 | 190 / 877 | 455 / 2,490 | 328 / 1,130 | 532 + 234 | 4.33 | 6.6 GB |
| b227cc0 | 16,195 | 175,169 | 2,163 / 3,867 | 1,016 / 3,342 | 1,851 / 8,651 | 1,049 / 3,441 | 822 + 414 | 3.58 | 7.3 GB |
| fc792cd | 15,875 | 191,034 | 2,130 / 3,604 | 934 / 3,015 | 1,753 / 7,537 | 983 / 3,178 | 845 + 403 | 3.57 | 6.7 GB |
| b227cc0 | 28,717 | 12,503 | 184 / 3,015 | 65 / 606 | 205 / 1,442 | 186 / 705 | 572 + 246 | 3.92 | 6.9 GB |

The host measured the same runs, set-up included. The first two rows also include the wide-area runs.

| Commit | Wall time | CPU time | Wait of the virtual CPUs for the host | Its share of 32 cores | Initial splits | Preload |
|---|---|---|---|---|---|---|
| fc792cd | 308 s | 2,489 s | 24 s | | 2.1 s | 1.0 s |
| b227cc0 | 316 s | 2,480 s | 412 s | | 1.8 s | 1.2 s |
| fc792cd | 43 s | 731 s | 328 s | 24% | 2.6 s | 1.6 s |
| b227cc0 | 51 s | 819 s | 505 s | 31% | 5.4 s | 1.7 s |
| fc792cd | 46 s | 701 s | 464 s | 32% | 3.2 s | 2.3 s |
| b227cc0 | 46 s | 808 s | 341 s | 23% | 4.4 s | 2.5 s |

- Only the first run had a quiet host, and only it refused nothing. **No run shows that b227cc0 sustains 30,000 updates a second.**
- The metric was a poor choice for an overloaded pool. It divides by saved updates, so the work for refused ones raises it.
- Runs with a similar wait have similar results: 532 against 572 µs (+8%) near 24%, and 845 against 822 µs (-3%) near 32%. That pairing was chosen afterwards.
- Two figures suggest a real cost. The nodes' peak memory was higher in every run of b227cc0, 6.9 to 7.3 against 6.2 to 6.7 GB, although overload raises it too.
  Its last two runs took 14% more CPU time in all than those of fc792cd, for 2% more saved updates. Neither cause was isolated.

The next comparison should use a rate that leaves cores idle, such as 15,000, so that a busy host does not overload the pool.

## The wide-area pool

The fault-free phases (`ramp` and `before`) of the two wide-area runs of each commit, at 1,800 updates a second on 24 one-core servers. Nothing was refused.

| Commit | Server CPU µs per update | Packets per update | Put p50 | Put p99 | Get p99 |
|---|---|---|---|---|---|
| fc792cd | 1,983–2,373 | 20.9–22.0 | 113–114 ms | 157–208 ms | 178–184 ms |
| b227cc0 | 2,034–2,183 | 20.9–22.1 | 114–115 ms | 163–212 ms | 178–184 ms |

## Earlier releases

The main job's command above with `--seconds 8`, on a machine that ran nothing else. Each pair of rows comes from three alternating runs. No operation was refused.
During each run of the last pair, the virtual CPUs together waited 50 to 124 s for a busy host. Two of its three runs of 0.4.1 have a clearly worse p99, whose cause was not isolated.

| Release | Put p99 | Get p99 | Range p99 | Node CPU per update | Initial splits |
|---|---|---|---|---|---|
| 0.2.0 (6e1015a) | 176, 160, 158 ms | 62, 46, 44 ms | 215, 160, 141 ms | 547, 530, 528 µs | 0.6, 0.6, 1.6 s |
| 0.3.0 (6db3b23) | 162, 160, 152 ms | 54, 50, 39 ms | 172, 166, 139 ms | 530, 528, 537 µs | 2.1, 1.7, 2.0 s |
| 0.3.0 (ac96637) | 172, 147, 152 ms | 55, 42, 38 ms | 182, 145, 128 ms | 540, 534, 534 µs | 2.0, 2.0, 0.7 s |
| 0.4.0 (6a1b0ec) | 154, 143, 156 ms | 42, 36, 46 ms | 141, 119, 152 ms | 546, 545, 547 µs | 1.9, 0.7, 1.7 s |
| 0.2.0 (6e1015a) | 244, 240, 256 ms | 122, 117, 114 ms | 426, 377, 348 ms | 527, 491, 490 µs | 0.7, 0.7, 0.7 s |
| 0.4.1 (cd4d382) | 430, 795, 199 ms | 154, 455, 74 ms | 500, 1,507, 248 ms | 542, 517, 503 µs | 2.3, 1.9, 1.8 s |
