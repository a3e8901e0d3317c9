# What release 0.5.0 costs in speed

The release adds safety rules, and moves the node's event loop into a crate of its own. We compared b227cc0, and later 5f8e6a8, with fc792cd, the commit before that work.
The fixes and the extraction were measured only together, so no difference below can be attributed to one of them.

**At 15,000 updates a second, the release takes no more node CPU time per update (median 1,162 against 1,171 µs), and 7% more memory (7.5 against 7.0 GB).**
The latency ranges overlap. The comparison at 30,000 is inconclusive, because the host was busy, so the cost near saturation is unknown.
At a low load, the wide-area benchmark shows no cost beyond the variation between its runs.

## Method

For each comparison, a new virtual machine that ran nothing else: 32 AMD EPYC cores, 128 GiB, Linux 6.18, ext4. Its host had other tenants. The commits alternated, three runs each,
and none was repeated or left out. At 30,000 updates a second, each commit's first run directly followed its two [wide-area runs](wide-area-benchmark.md).

```sh
cargo build --release --locked -p jesper -p jesper-bench
ulimit -n "$(ulimit -Hn)"
python3 benchmarks/main_job.py target/release/jesper-bench --rates 15000 --seconds 15 --warmup 20s --preload 1000000
python3 benchmarks/main_job.py target/release/jesper-bench --rates 30000 --preload 60000 --seconds 15 --warmup 12s --timeout 3s
```

## The main job at 15,000 updates a second

In the order of execution. Every run passed the check of its answers, and refused nothing. Latencies are p50 / p99 in milliseconds.

| Commit | Saved per second | Put | Get | Range | Task | Slowest owner's p99 | CPU µs per update, nodes + clients | Updates per commit | Memory of all nodes |
|---|---|---|---|---|---|---|---|---|---|
| fc792cd | 14,901 | 45 / 154 | 11 / 35 | 12 / 46 | 39 / 123 | 168 | 1,177 + 398 | 2.05 | 7.1 GB |
| 5f8e6a8 | 14,951 | 36 / 123 | 10 / 32 | 12 / 42 | 34 / 114 | 143 | 1,158 + 409 | 1.90 | 7.5 GB |
| fc792cd | 14,932 | 37 / 124 | 9 / 27 | 10 / 34 | 35 / 106 | 141 | 1,169 + 404 | 1.93 | 7.0 GB |
| 5f8e6a8 | 14,949 | 31 / 102 | 9 / 25 | 10 / 32 | 31 / 97 | 127 | 1,162 + 410 | 1.84 | 7.4 GB |
| fc792cd | 14,948 | 31 / 84 | 8 / 21 | 9 / 25 | 33 / 85 | 113 | 1,171 + 408 | 1.83 | 7.0 GB |
| 5f8e6a8 | 14,894 | 36 / 126 | 9 / 25 | 10 / 33 | 35 / 108 | 145 | 1,168 + 410 | 1.92 | 7.5 GB |

The host measured the same runs, set-up included.

| Commit | Wall time | CPU time | Wait of the virtual CPUs for the host | Its share of 32 cores | Initial splits | Preload |
|---|---|---|---|---|---|---|
| fc792cd | 57 s | 1,208 s | 27.0 s | 1.5% | 2.1 s | 10.3 s |
| 5f8e6a8 | 54 s | 1,187 s | 7.9 s | 0.5% | 0.7 s | 8.2 s |
| fc792cd | 53 s | 1,151 s | 6.4 s | 0.4% | 1.9 s | 7.2 s |
| 5f8e6a8 | 52 s | 1,167 s | 2.4 s | 0.1% | 0.7 s | 7.5 s |
| fc792cd | 53 s | 1,144 s | 2.7 s | 0.2% | 0.8 s | 7.5 s |
| 5f8e6a8 | 53 s | 1,181 s | 1.9 s | 0.1% | 0.7 s | 7.9 s |

- Node CPU time per update is 0.8% lower, and the clients' is 1.5% higher. The whole run's median CPU time is 2.6% higher, inside the range of fc792cd.
- **The memory cost is real:** 0.4 to 0.5 GB in every pair, or about 4 MB per node. Its cause was not isolated.
- The median put p99 is 123 against 124 ms. Three runs that range from 84 to 154 ms cannot show a small difference.
- Node CPU time per update is twice that at 30,000, and a commit holds half as many updates. The preload differs too, so the two comparisons' figures are not comparable.
  Larger commits under load could also hide a small cost per commit.

## The main job at 30,000 updates a second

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

## The wide-area pool

The fault-free phases (`ramp` and `before`) of the two wide-area runs of each commit, at 1,800 updates a second on 24 one-core servers. Nothing was refused.

| Commit | Server CPU µs per update | Packets per update | Put p50 | Put p99 | Get p99 |
|---|---|---|---|---|---|
| fc792cd | 1,983–2,373 | 20.9–22.0 | 113–114 ms | 157–208 ms | 178–184 ms |
| b227cc0 | 2,034–2,183 | 20.9–22.1 | 114–115 ms | 163–212 ms | 178–184 ms |

## Earlier releases

The command for 30,000 updates a second with `--seconds 8`, on a machine that ran nothing else. Each pair of rows comes from three alternating runs. No operation was refused.
During each run of the last pair, the virtual CPUs together waited 50 to 124 s for a busy host. Two of its three runs of 0.4.1 have a clearly worse p99, whose cause was not isolated.

| Release | Put p99 | Get p99 | Range p99 | Node CPU per update | Initial splits |
|---|---|---|---|---|---|
| 0.2.0 (6e1015a) | 176, 160, 158 ms | 62, 46, 44 ms | 215, 160, 141 ms | 547, 530, 528 µs | 0.6, 0.6, 1.6 s |
| 0.3.0 (6db3b23) | 162, 160, 152 ms | 54, 50, 39 ms | 172, 166, 139 ms | 530, 528, 537 µs | 2.1, 1.7, 2.0 s |
| 0.3.0 (ac96637) | 172, 147, 152 ms | 55, 42, 38 ms | 182, 145, 128 ms | 540, 534, 534 µs | 2.0, 2.0, 0.7 s |
| 0.4.0 (6a1b0ec) | 154, 143, 156 ms | 42, 36, 46 ms | 141, 119, 152 ms | 546, 545, 547 µs | 1.9, 0.7, 1.7 s |
| 0.2.0 (6e1015a) | 244, 240, 256 ms | 122, 117, 114 ms | 426, 377, 348 ms | 527, 491, 490 µs | 0.7, 0.7, 0.7 s |
| 0.4.1 (cd4d382) | 430, 795, 199 ms | 154, 455, 74 ms | 500, 1,507, 248 ms | 542, 517, 503 µs | 2.3, 1.9, 1.8 s |
