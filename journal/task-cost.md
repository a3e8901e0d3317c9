# The CPU cost of a task

## Problem and roofline

The main job has 2,000 results a second among 60 labs on one machine. The aim was 2 cores for all of it, or 1 ms per result.
With almost no other load (`jesper-bench run peak --labs 60 --rate 2 --tasks-per-update 1000`) the nodes used 18 cores.

| Part of one result | Floor from warm unit costs |
|---|---|
| Four requests and replies, one WASI instance, two signatures and one verification | 0.15 ms |
| Six members verify the receipt, and 0.55 of a commit at 0.6 ms | 0.45 ms |
| 60 tallies, each with 1.55 signatures at 8 µs, and about 5 µs to serve, decrypt and hash the record | 1.05 ms |

That is 3.3 cores, so the aim is out of reach while every lab verifies every receipt. Batching is limited by latency: a requester
has 33 results a second and a worker node 17, so a 50 ms batch holds 1.8 countersignatures, and worker signatures stay single.
In a real pool each lab's tally has its own machine, and takes about 6% of a core there.

## Changes

Same command, at a load average near 100, one run each: the nodes went from 9.1 to 6.5 ms per task, and the task p99 from 295 to
64 ms. The p50 rose from 15 to 32 ms. The changes were timed only together; the second column is computed.

| Change | What it removes |
|---|---|
| Countersign at most once per 50 ms, and start the writes together | 45% of commits and countersignatures at 33 results a second and lab; 90% at 200 |
| Ask the lab's own writer whether the receipt key is unwritten, during the lease | A proved read, with its certificate, and a round trip per task |
| One worker node and one requester node per pair of labs | 14,160 connections become 3,540. At 3,000 nodes, a handshake for nearly every task |
| Spread a scan over its interval | The burst of 60 simultaneous scans; no CPU |
| A nice value of 10 for job threads | No CPU; job threads yield to the core thread |

Later the scan interval of a large pool went from 12 to 20 s, which saves a third of the tallies' reads.

## Options that were rejected first

The job threads alone then used 5.1 cores. Signature checks of the tallies were over half of that.
The rest was flat. A task wakes the job threads eight times, and each wake-up finds cold caches: on the loaded machine one signature
took about 45 µs there against 9 µs in a loop.

| Option | Estimate | Why not |
|---|---|---|
| Our own verifier with one signature per AVX-512 lane (`cargo run --release` in `experiments/lane-verifier`) | Measured: 2.3–3.5 against 6.9–8.6 µs per signature in batches of 800, 8 against 11–15 at 16, equal at 4. It would save 1 to 2 cores | Built and tested against curve25519-dalek, then rejected: a bug in our own curve arithmetic would accept forgeries |
| Count only when somebody asks | Removes the tallies from a benchmark | It only defers the work, and an answer would take minutes |
| Trust the replicas' checks, or signed totals | Most of the tallies' cost | A count would rest on other labs |
| Batches of 100 ms | 45% fewer receipt commits again | 50 ms more at the task p99, which already exceeds that of a put |
| Reuse the sandbox's fiber stacks | 8% of the job threads' samples without tallies | Needs unsafe stack management, and matters only for empty tasks |
| Run short tasks on the services thread | Two wake-ups | One `memory.fill` would stall all leases of the node |

We expected the tallies to dominate from the start. At first they were about a sixth; two thirds were the core and disk threads,
because every receipt was a commit of its own.

## Signature chains

The roofline above was wrong in one premise: that fewer signatures need larger batches, and so more latency. A signer can
instead put its previous root into its next batch. Each receipt is signed at once and verifies alone, in the same format, but a
reader of many receipts needs the curve only for the last of each chain. A page of 660 receipts has 59 workers and one acceptor,
so it needs 0.09 signatures per receipt instead of 1.55. The tallies' floor falls to about 6 µs per receipt, or 0.7 cores, and the
whole floor to 1.9 cores.

The gain depends on how often a worker node repeats within a page. If every receipt has another one, as can happen among 3,000 nodes,
only the countersignatures are saved. A receipt with wrong signature bytes counts if a later link in the same page covers it, so
two tallies could differ on it. Both parties did sign it, and storing it takes four lying members.

Figures are cores, from `perf` and thread times of single runs on a machine with a load average of 60 to 160, which inflates them.

| Change | Its own gain |
|---|---|
| Signature chains | Blocking threads from 3.7 to 1.2, with tasks alone |
| Service calls on their own connections, which move to the services thread | Four waits for a paced round, up to 25 ms each. Not timed alone |
| The countersigner's 50 ms shrink by the latency of a save | With the previous row: a task's p99 went from 80 to 20 ms above a put's. It adds 0.45 signatures per receipt |
| Replicas keep served receipts for 25 s | Reading records took 0.5 with tasks alone; 11 of 12 such reads are now hits (computed) |
| Reuse the sandbox's stack | Mapping and unmapping took 0.14 to 0.26; not profiled afterwards |
| Build receipt keys without `format!`; one hash table key per covered root | At most 0.07; within the noise |
| Skip a reported certificate that only confirms a known gap | That verification was 0.17 of the 0.28 of `handle_report` after a sudden rise to 45,000 updates a second; not profiled afterwards |
| Idle requesters: one replica and no bulk connection | An idle tally node's excess over a directory node went from 0.18% to 0.12% of a core |

Three alternating runs of `benchmarks/task_cost.py`, on a machine whose virtual CPUs waited 160 to 360 s per run for their host.
The later code also has other changes, among them the generator's thread priorities, so the latencies do not isolate these.

| | Before | After |
|---|---|---|
| Job threads, cores | 5.82 / 4.89 / 5.03 | 3.16 / 3.26 / 2.98 |
| Put p50, ms | 180 / 158 / 141 | 129 / 118 / 92 |
| Task p50, ms | 1,622 / 754 / 303 | 162 / 147 / 112 |

The aim of 2 cores is still missed. Of the job threads' time, tallies take 1.4 cores: hashing and parsing receipts 0.4, sockets 0.25,
the ends of chains 0.24, proofs 0.2, decoding and freeing 0.3. Tasks take the rest, in about eight wake-ups each with cold caches;
no function has more than a tenth.

| Not kept | Why |
|---|---|
| Nice 0 for job threads, or a 100 µs scheduler slice | We blamed the low priority for the tasks' latency. Switching between four settings every 2 s in one run left the task p50 17 to 31 ms above the put's in all of them |
| Drop the question whether a receipt key is unwritten | It costs one round of the writer, probably most of the remaining 20 ms. Without it, a duplicate that the node does not remember would cost signature work |
| One worker chain across all requesters | It would save at most 0.24 cores, and a tally would have to hold all requesters' pages until a pass ends |
| jemalloc with one arena, no thread caches and immediate purging | An idle directory node shrinks by only 2 MB, and its background thread gains nothing. The memory is live lineages |

The first version of the moved connections hung now and then: the link kept the waker of the task that had accepted it.

## Counts after an outage

A run on 300 machines had a median count 1.1% low 20 s after six labs restarted, while three machines were saturated. We repeated the
outage on one machine (`run peak --labs 60 --shards 600 --rate 5000 --tasks-per-update 0.4 --resubmissions 10 --fault kill-labs
--duration 30s`) and asked all 60 labs with `jesper tier`. The load ended 10 s after the restart. At 12.4 s every count was complete
and equal to the final recount, 58,293. The low count probably came from receipts that could not be saved yet; that was not confirmed.
