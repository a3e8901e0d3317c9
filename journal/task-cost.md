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

## What remains

`docs/performance.md` has the current figure: 5.1 cores on job threads alone. Signature checks of the tallies are over half of that.
The rest is flat. A task wakes the job threads eight times, and each wake-up finds cold caches: on the loaded machine one signature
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
