# The main job on one machine

## Problem and roofline

120 nodes and their clients on 32 cores have 640 µs of CPU per update at 50,000 updates a second, with half a read and
0.04 tasks included. Estimated floors for 1 KiB, from the unit costs (sign 9 µs, verify 16–35 µs, hash 1.7 µs per KiB,
17 µs per loopback request and reply):

| Operation | Dominant costs | Floor | Best measured, clients included |
|---|---|---|---|
| Write, large commits | Six members hash the value and one tree path; six copies over TLS | 30 µs | 97 µs |
| Write, own commit | 7 signatures, 13 verifications, 12 messages, 6 fsyncs | 600 µs | 3,300 µs |
| Fresh get, batched | Four requests, one proof, one value hash | 25 µs | 66 µs |
| Range of 100 values | 100 value hashes, 200 file reads, 130 KB over TLS | 450 µs | 1,130 µs |

The second floor leaves out wake-ups and the CPU of an fsync (100–200 µs here), and its measurement includes the idle
work of 120 nodes. With 2,000 shards most commits hold one update, so the target needs batching across shards.

## Transport

Sockets run on the core's thread. A frame is encoded straight into its link's buffer, a round's frames leave in one
system call per link, and all connections of a thread share one 256 KiB read buffer.

## First changes

`run peak --labs 60 --rate 15000 --duration 5s --value-size 1024`, one run each, on a VM whose vCPUs waited for the host
about half as long as they ran. Put p99 ranged from 118 to 892 ms with no pattern, so only CPU is listed, and
differences near 10% are noise.

| Variant | Node CPU per update | Kept |
|---|---|---|
| `baseline`: rounds of up to 5 ms, by event rate alone | 991 µs | |
| mimalloc, rounds also lengthened above a 5% run-queue wait | 871 µs | mimalloc |
| The same with thin LTO and the IFMA backend compiled in | 974 µs | the backend |
| That build with no sleep between rounds | 1,168 µs | |
| That build with 5 ms rounds only | 1,021 µs | |
| That build, lengthened above a 2% wait | 733 µs | without the 5 ms floor |

The 5 ms floor was dropped because it delays closed-loop clients on an idle machine. The VM's CPU had no IFMA, so that
backend's gain is unmeasured. mimalloc's own gain was not isolated; it raised the nodes' peak memory by 12%.

On a quiet host the combined gain is smaller: 13% less CPU, and a worse p99 during a cold start
(339 to 364 ms against `baseline`'s 86 to 110 ms, three runs each). The likely cause, not confirmed, is the generator: it now opens thousands of connections on
ten threads instead of 32, and that burst also lengthens the nodes' rounds.

A runtime per client thread lowered the generator's CPU from 154 to 134 µs per update (one owner; the pools differed).
The profile had suggested a larger gain.

## What failed

- **Small split limits as a way to get 2,000 shards.** Every dropped shard caused a checkpoint and compaction: 1.1 GB/s
  of disk writes and 71% I/O wait. The store now tolerates more garbage, and `--shards` splits before the preload.
- **50,000 updates a second on 60 shards** collapsed to 12,800 saved a second with a third of the CPU idle. This was
  before the write window of `hot-shard.md` and was not repeated.
- **25,000 a second on 2,040 shards** was saved without a refusal, at p50 0.9 s and p99 5 s. 17% of the CPU went to
  zeroing and filling new pages, probably the VM's first touch of its memory, and the nodes wrote 26 KB per update.
- **Seven runs were lost to the generator's limit of 20,000 open files.** They looked like a collapse of the pool. The
  setup now closes its connections before the load.

## Second profile: cold caches

With frame pointers, at 20,000 updates a second, the 120 core threads took 16 cores: sockets and TLS 6.0 (half of it in
the kernel), replaying commits 2.7, signatures of heads and receipts 1.6, serving reads 1.6, timers 0.9. No function had
more than 7%. Each round starts with cold caches and touches about 40 of 300 connections, so a message cost 37 µs
and not the 8 µs of a warm loopback benchmark. The number of messages matters, and it follows the number of commits.

The machine was shared during these measurements. Gains are cores of the profile, or come from running the variants on
different nodes of one pool in the same run, which cancels the noise.

| Change | Own gain | Kept |
|---|---|---|
| Commit short queues every fourth round, all shards together | 3.5 updates per commit at 30,000 a second, against about 2.4 computed for 30 ms rounds. Not measured alone | yes |
| Queues of 32 or more writes skip that wait | Without it the busiest shard's median was 60 ms above the others', probably because a 500 KB commit needs several rounds to cross a socket. With it the owners' p99 were equal | yes |
| Settle every 10 s instead of 2 s, in one batch for all shards | 0.61 cores at 20,000 a second before, 0.27 at 30,000 after | yes |
| Decrypt records in the shared read buffer | TLS 1.2 cores at 20,000 a second before, 0.6 at 30,000 after | yes |
| Work receipts join the heads' signature batch | They took 0.4 cores; not measured afterwards | yes |
| A replica with hot reads requests the certificate with its receipt | One packet and one hop fewer by construction; not measured | yes |
| jemalloc instead of mimalloc, whose free lists were 6% of the profile, all cache misses | 5% and 4% of the core threads in two runs | yes |
| Thin LTO and one codegen unit | 1%, 8% and 11% in three runs, including about 1% for frame pointers | yes |
| Huge pages for the whole heap | 0% to 9% in five runs | no: it costs each thread 2 MB, also in idle nodes and short commands |
| Pinning each node to a core; `SCHED_BATCH` | none | no |

Considered and not built:

- **One replica set for all shards of a writer.** It would cut messages and signatures about five times, but a node would
  then hold about five groups instead of 40 shards, which ruins balance and parallel repair.
- **Sending a commit to three replicas first.** One slow replica would then set the latency.
- **No values on the writer's disk.** The owner's vote could then report a head whose values no reachable node has.

Wrong guesses: we first dismissed the allocators, because a checkpoint in one profile hid the difference. We also took
the growing put latency at 35,000 a second for a lack of CPU. The same run on tmpfs showed that it was the disk:
compaction rewrote every segment, because a writer's freed values are a sixth of the log (`storage.md`).

## All changes together

Three alternating runs on a quiet machine, against the code before the second profile. They include the changes to the
store, the client, the tasks and the generator's warm-up. The new generator also no longer shares verified signatures
between labs, which is why its clients cost more.

`run peak --labs 60 --shards 2000 --preload 120000 --value-size 1024 --warmup 4s --duration 8s --rate 30000`

| | Before | After |
|---|---|---|
| Put p99 | 1,589 / 1,040 / 573 ms | 184 / 174 / 160 ms |
| Get p99 | 1,802 / 1,294 / 467 ms | 89 / 82 / 70 ms |
| CPU seconds of nodes | 204 / 183 / 167 | 137 / 139 / 139 |
| CPU seconds of clients | 46 / 47 / 47 | 56 / 58 / 56 |
| Written | 4.8 / 6.0 / 6.1 GB | 2.3 / 2.3 / 2.4 GB |

The first run of the old code reported 11 violations, whose text was not kept. It took 36 s longer than the others, which
matches the timeout of listings that stay unreadable after a run. No run of the new code reported one.

## Third profile: waiting for a CPU while cores idle

At 40,000 updates a second the put p99 was 0.3 to 2 s, although five cores were idle. We logged each round that started
over 105 ms after the previous one, with the thread's run-queue wait. Those rounds had waited 200 to 390 ms for a CPU and
run for 20. The generator's twelve threads ran at a raised priority, and the kernel left nodes queued behind them.

The variants below were switched every 3 or 4 s within one run, on a quiet machine without AVX-512. Each is one or two
phases of two to four runs, and the host's disk stalled for 60 to 300 ms in some, so differences under 5% are noise.

| Change | Own gain | Kept |
|---|---|---|
| About one generator thread per lab, at normal priority | The mean wait of late rounds fell from up to 390 ms to at most 150 ms. This changes the benchmark, not the pool | yes |
| Twelve generator threads at normal priority | They starved: get p50 above 1 s | no |
| Rounds of 35 to 50 ms that wait for their fsync, with generator polls of 16 ms | About 1 core of 19 less, and a put p99 of 210 to 270 ms in most undisturbed phases, against 210 to 1,000 ms at 25 ms. The three parts were not separated | yes, up to 45 ms and by contention |
| Waiting for the fsync at 25 ms rounds | Put p50 about 10 ms lower | yes |
| Generator polls of 25 ms instead of 16 | 0.3 to 0.5 cores of 7.5 | yes, up to 24 ms |
| A thread moves to a random core after a long wait | none | no |
| Scheduler slices of 20 ms | none | no |
| Huge pages for the whole heap, again | 0 to 10% of node CPU, within the differences between runs | no |
| Votes over UDP | In a microbenchmark with the same processes and rates, an exchange cost 22 µs against 35 µs over TCP. That is about 1 core, for a second transport with its own keys, replay window and fallback | not built |
| Reno instead of BBR, in that microbenchmark | 1 to 2 µs of 35 | no |

Wrong guesses: we expected UDP to cost a quarter of TCP, and blamed the remaining idle time on the kernel's load balancer.
Two to four cores still idle under overload while 30 to 50 threads are runnable, and we do not know why.

Three alternating runs of `benchmarks/main_job.py --rates 36000` against the code before this profile. They include the
changes to the generator, the tree, the tallies and the client's windows.

| | Before | After |
|---|---|---|
| Put p99 | 385 / 356 / 262 ms | 295 / 203 / 438 ms |
| Put p50 | 114 / 118 / 112 ms | 156 / 102 / 154 ms |
| Task p99 | 508 / 475 / 434 ms | 365 / 223 / 500 ms |
| Node CPU per update | 524 / 513 / 508 µs | 497 / 482 / 508 µs |

That shows no gain in put latency at this rate, and the median rose. The gain is nearer to the limit, in single runs: all
of 50,000 updates a second are now saved, against 35,600.

One owner with 30 million records got slower: its put p99 rose from 53 to 85 ms. With 1.5 million records, the generator's
60 threads cost 40% more CPU than twelve and added 8 ms. Its longer polls and 31 compactions instead of 2 may explain the
rest; we did not separate them.

## Fourth profile: working in step

The profile was still flat, and about half of it cache misses: a hash table lookup in the membership took 0.5 µs. We listed twelve
local fixes, and estimated 11% for all of them. What helped more was to change when the work happens.

Each node committed on its own schedule, so a replica got commits in every round, and each round cost an fsync and a signature.
Every further signature is also one that writers and readers cannot share. **Commit epochs** put all nodes on one wall-clock schedule.
Reads had latency to spare, so **read batching** spends it on fewer packets.

The variants were switched every 3 s within one run, on a shared Zen 5 machine. A row compares neighbouring phases, which
differ by about 1 core without any change.

| Change | Own gain | Kept |
|---|---|---|
| Commits at wall-clock multiples of 100 ms, and nothing else | None; 13% fewer disk flushes | |
| Also gather the commits for 30 ms of 120, at 36,000 a second | 25.5 to 22.7 cores; 2,770 to 680 flushes a second; put p99 207 to 221 ms | yes, for 24 ms |
| All rounds on the wall-clock grid too | No CPU; four times the run-queue wait | no |
| Batch point reads per 120 ms, at 50,000 a second | 28.8 to 26.2 cores; 434,000 to 361,000 TCP segments a second; get p50 57 to 125 ms | yes |
| Start those batches in the second half of an epoch | Within the noise | yes: it costs nothing |
| A batch prefers the nodes that it has already asked | 5% fewer segments; about 1 core in two comparisons | yes |
| Rounds and generator polls of 10 ms instead of 20 | Put p99 about 20 ms lower, for 1.4 cores | 12 to 20 ms, by contention |
| Hot shards wait for the epoch too | Put p50 15 ms higher | no: 128 writes commit at once |
| Tallies on their own thread; leases at nice 3 | A task's p99 from 45 ms above a put's to about 10; other runs, so uncertain | yes |
| One encoding and decoding of a certificate per commit; shard timers every second epoch; no address lookup per message; one replica for all tallies; fewer moves under contention | 0.1 to 0.35 cores each in the profile before; not measured afterwards | yes |
| The generator keeps its history in chunks, on huge pages | 0.3 cores in the profile before. This changes the benchmark, not the pool | yes |
| Huge pages for the nodes' heaps, on a third of one pool's nodes | 5% of the core threads, for 34 MB per node | no: an idle node may have 30 MB |
| Larger jemalloc caches without purging, in that run | 2% | no |
| Pinning all threads, rebalanced by load four times a second | Worse in three runs, two of them with a faulty balancer | no |
| Votes over UDP with `sendmmsg` | 1.9 against 3.5 cores for 100,000 exchanges a second, in the microbenchmark. The earlier one had left out interrupt time | not built |

Wrong guesses: that aligning the commits alone would suffice; that seals of hot shards set the p99, although nearly all were moves of
cold ones. In two runs, a log of slow fsyncs showed that all 120 nodes stalled together for 70 to 900 ms, while the virtual disk took
only about 390 MB/s.

With a warm-up of 10 s, and a build from just before the last tuning, five runs on the Zen 3 machine gave these put p99s. Their calm
seconds had about 200 ms. One run of 24 s with 500,000 records on the Zen 5 machine had 225 ms at 50,000; later ones there, with a slower host, were overloaded.

| Rate | Put p99 | Remark |
|---|---|---|
| 50,000 | 2,686 ms | A stall after 23 s, and nine seconds to drain the backlog |
| 50,000 | The timeout | 94,288 operations refused |
| 50,000 | 524 ms | Huge pages in all processes; a stall after 27 s |
| 48,000 | 688 ms | Slow fsyncs for the first 15 s; the virtual CPUs waited 91 s for their host |
| 48,000 | 679 ms | Slow fsyncs from 21 to 27 s |

In four of them a stall began after about 30 GB, probably when the host started to write back its cache. We therefore raised the
warm-up to 40 s, which also covers the tallies' first pass. That changes the benchmark, and it did not remove the stalls: on a
quiet host, 50,000 a second still had a p99 of 2.7 s, as before this profile. That run had 36 checkpoints and 35 compactions and wrote 477 MB/s;
we did not log its fsyncs.

Three alternating runs of `benchmarks/main_job.py --rates 44000` against the code before this profile, both with that warm-up.
Each side used its own generator. Both fill the spare cores with shorter rounds, so the nodes' CPU time is equal.

| | Before | After |
|---|---|---|
| Put p99 | 549 / 360 / 254 ms | 240 / 207 / 199 ms |
| Put p50 | 182 / 154 / 141 ms | 125 / 117 / 112 ms |
| Task p99 | 582 / 442 / 299 ms | 287 / 227 / 213 ms |
| Range p99 | 406 / 223 / 168 ms | 141 / 104 / 91 ms |
| Get p99 | 352 / 184 / 145 ms | 209 / 186 / 172 ms |
| Get p50, which batching raises | 70 / 68 / 62 ms | 100 / 95 / 88 ms |
| CPU per update, nodes + clients | 408 + 184 µs | 407 + 161 µs |

One more run at 50,000 with huge pages in the nodes saved 46,069 a second, while the virtual CPUs waited 381 s for their host.

## Remaining gaps

At 50,000 a second an update takes about 520 µs, or 26 cores, and interrupts take two more. The kernel leaves about three idle even while
threads wait: in a trace, the low-numbered cores were saturated and the high-numbered ones idled for up to 60%. It is booted with an option
that packs threads onto few cores. The busiest lab's two nodes need a quarter of a core each, get no more than other threads, and so fall behind first.

The pool also writes 420 to 480 MB/s, of which the six copies of the values are 300. That is at the limit of the virtual disk.
