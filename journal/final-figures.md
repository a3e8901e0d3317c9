# Measuring release 0.5.0

The manual's figures came from three releases, and many from a machine with a load average of up to 140. We measured them again on a new virtual machine
per series (32 AMD EPYC cores, 128 GiB, ext4), whose host had other tenants. [The old figures](figures-of-earlier-releases.md#the-manual-at-commit-6abd8f41) remain for comparison.

## What measuring again found

| Finding | Commit |
|---|---|
| `jesper-bench compare tree` did not build, because four experiments' lock files named old versions of the workspace's crates | 6abd8f41 |
| The tables showed downloads without the fsync of their output. With it, `sync` down of 50,000 files takes 8 to 20 s instead of 3.2, and `verify --extract` 14 to 15 s instead of 3.8 | 6abd8f41 |
| `gc` of 50,000 values takes 5.4 to 7.6 s instead of 2.8. `rm -r` of a million keys takes 11 to 12 s instead of 17 | 6abd8f41 |
| A replica that stops for 90 ms of every 100 raises the get p99 to 7 ms. In release 0.1.0 it stayed below 5 | f214e65d |
| A start from one shard per lab at 20,000 updates a second, without a warm-up, refused 51,000 and 63,000 operations, and 64,000 at 30,000. In the run whose history we kept, all were the busiest lab's, shed by its clients' pool window during 10 s with one split. No benchmark had started that way at such a rate | 6abd8f41, f214e65d |

## The main job against fc792cd

`benchmarks/main_job.py BINARY --rates RATE --seconds 20 --warmup 12s --preload 200000`, with each version's own default release build, alternately. The generators differ only in how they label an outage's operations and in
options that were not used. Each version began at 30,000 and moved in steps of 5,000, up until a run failed or down after one. These are all runs; none refused anything.

| Updates a second | Version | Slowest owner's p99, ms | Put p99 | Node CPU µs per update | Clients' | Memory, GB |
|---|---|---|---|---|---|---|
| 25,000 | fc792cd | 154, 170, 150 | 143, 145, 137 | 676, 675, 672 | 289, 290, 295 | 6.5 |
| 30,000 | fc792cd | **340**, 164, 168 | 287, 156, 154 | 561, 555, 556 | 251, 264, 258 | 6.7 |
| | 8b58a4b3 | 154, 170, 172 | 145, 158, 158 | 555, 557, 557 | 258, 257, 255 | 7.7 |
| 35,000 | 8b58a4b3 | 193 | 178 | 481 | 230 | 8.0 |
| 40,000 | 8b58a4b3 | 188, 195, 199 | 174, 180, 188 | 420, 412, 415 | 213, 207, 211 | 8.2 |
| 45,000 | 8b58a4b3 | **1,720** | 1,606 | 381 | 181 | 9.0 |

By the rule of three runs within 250 ms, that is 40,000 against 25,000. **This overstates the gain:** fc792cd failed only in the machine's first run, and therefore never ran at 35,000.
At equal rates the CPU time per update is the same, the memory is 14% higher, and the task p99 is 215 to 223 ms against 154 to 283.

## Against the first working version

The generator of eac377d has the same mix, but cannot split shards in advance, warm up or connect first, and assigns its clients to threads differently. Both sides therefore ran
`main_job.py BINARY --cold --rates RATE --seconds 20 --preload 200000`. Its lock file is stale, so it was built without `--locked`. No run refused anything.

| Updates a second | Version | Slowest owner's p99, ms | Get p99 | Node CPU µs per update | Clients' |
|---|---|---|---|---|---|
| 6,000 | 8b58a4b3 | 15, 18, 17 | 25, 40, 39 | 2,608, 2,612, 2,598 | 520, 518, 507 |
| 9,000 | eac377d | 38, 42, 57 | 16, 18, 21 | 1,864, 1,838, 1,821 | 390, 388, 386 |
| | 8b58a4b3 | **2,015**, 62, **1,294** | 1,098, 991, 729 | 1,919, 1,941, 1,911 | 544, 543, 548 |
| 12,000 | eac377d | 108, 64, 213 | 44, 37, 48 | 1,548, 1,526, 1,489 | 354, 347, 345 |

**From a cold start, 8b58a4b3 is worse than the first version:** 6,000 against at least 12,000, with 5% more node CPU time. eac377d was not tried higher, and had 303 ms at 12,000 in an earlier run with half the preload.
After the fix of the [dial convoy](bugs/dial-convoy.md), f36849f2 without LTO refused nothing, but still missed 250 ms: the slowest owner had 352, 438 and 213 ms at 12,000, and 639, 438 and 487 at 20,000.
Those runs did not alternate with eac377d. At 12,000 they took 1,421 to 1,439 µs per update in the nodes, and 477 to 486 in the clients.

## Commits, and figures that were removed

| Sections of the manual | Commit |
|---|---|
| Commands, except the large file | 6abd8f41 |
| Tree, store, jobs, faults. The proof sizes were not repeated, because the encoding has not changed since release 0.1.0 | f214e65d |
| Large values; retention on a busy machine | 3c5d0aea; a124b383 |
| All others | 8b58a4b3 |

The virtual CPUs together waited for their host 735 s in the 134 s of the Python and retention series, and over 200 s each in those of the large file and of idle nodes, slow links and written bytes. Each round of the main job had at most 16 s.

| Removed | Why |
|---|---|
| S3 clients through the gateway; the pandas pipeline | `s3_throughput.py` did not finish in our 170 s, nor four rounds of `pipeline.py` in 80 s, both on the busy host. The causes are unknown |
| `measure_faults.py repair` | One run did not finish in 90 s. In another, on the busy host, `locate` failed because nodes were catching up. On 24 nodes of a saturated machine, five copies took 21 s |
| Cold reads, a full disk, task cost, the change feed, the optimized build, the repair of large values, a rolling restart | Not run again |
