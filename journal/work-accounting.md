# Scheduling and counting work

## Problem

Each task must count once through retries, scheduler crashes and outages. Every lab must reach the same count without agreement, from up to
300 million receipts, and an idle pool must stay idle. Only the chosen options were built; the costs of the others are estimates.

## Who schedules

| Option | Outcome |
|---|---|
| A lease record that the scheduler renews | Writes a version every few seconds per job, and fails while the lab is over its quota |
| Any node of the lab | Up to 80 nodes per lab would poll the queue |
| The directory nodes ask each other; no lock | Chosen. Two schedulers are safe, because a task has one receipt key |

The first version let the highest-ranking node always take the job. A 10,000-task run with eight scheduler kills showed the same node as scheduler
before every kill: each restart was a second handover that cancelled all running tasks. A returning node now leaves a running job alone.

Cancelling only deletes the queue record, because a lab over its quota may still delete. An output's key holds its digest; with the index alone, a
losing attempt of a nondeterministic task could overwrite the accepted output.

## Who tallies

All three directory nodes could each verify every receipt. Instead a directory node scans only when polled, and all nodes poll the first reachable
one. In an idle 60-lab pool the service threads used 0.12% of a core on that node and 0.015% on the others.

A "changed since" cursor per shard is not enough. Pages of one scan come from different heads, so the cursor is a sequence per key range. A forced
seal can lose a counted receipt, and the retry then has a new sequence; the tally restarts that requester when it sees such a seal.
Its first test, in which four of six members lose their disks, showed that this never happened when commits were really lost: the tally's
watermark made it refuse every page, and it looked for forced seals only in pages. It now also looks after a failed read, and drops that
requester's watermarks with its counts.

A page of 1,000 receipts is one signature batch. A recount cost 23 to 24 µs of CPU per receipt on one core, with proofs and TLS.
Trusting the replicas' signature check would save most of that, and was rejected because then the count would rest on other labs.
At 2,000 results a second each lab spent about 5% of a core, or 3 cores when 60 labs share one machine. Signature chains
later halved that (`task-cost.md`).

## Retry storms

Duplicates are answered from a table of recent saves, then from a one-replica read, and only then verified and signed. An unverified result must not
enter that table, or a forged one could make concurrent valid attempts fail with it.

The first version did not skip the lease of an already accepted task in `run_attempt`, although that removes most of a storm's cost: late results would then never
be delivered and tested.

Its write p99 with 30 nodes, three of them down, and 2,000 new tasks a second:

| Machine | No tasks | One attempt each | 6 to 11 attempts each |
|---|---|---|---|
| Quiet, run 1 | 5.0 ms | 16.4 ms | 25.8 ms |
| Quiet, run 2 | 4.6 ms | 19.2 ms | 29.6 ms |
| Run 3, whose virtual CPUs waited 50 s for the host | 5.5 ms | 19.6 ms | 68.5 ms |
| Load average 90 on 32 cores; the writer shared the storm's connections | | 1.4 s | 6.0 s |

The counts were exact in all four. We expected the sandbox to dominate the profile. It did not: stack and instance allocation were about 2% each,
and the largest entry was `send` at 10%.

That missed the bound of twice the p99, and it made the product do useless work for a test's sake. Now a recently accepted task is answered
without a lease, and a concurrent attempt waits up to 1 s for the running one. With the batches and priorities of `task-cost.md`, the three
columns are 3.9–5.2, 5.4–7.5 and 6.4–8.6 ms. The first rise fell through those changes and the second mostly through this one; they were not
timed apart. Racing results are still tested: one storm phase sends the attempts to all nodes of the requester, and one test uses tasks that
outlast the wait.

## Requesters that do not pay

| Option | Outcome |
|---|---|
| The requester returns the countersigned receipt | Proves nothing: only a saved receipt counts |
| The worker reads every receipt with a proof | One more read per task |
| The worker reads one random receipt per 32 results | Chosen |

Honest requesters lose some results to cancelled jobs, so each settled batch forgives one. In the unit test, a requester that saves 99% is served
for all 100,000 tasks, one that saves half for fewer than 6,000, and one that saves none for 1,024.

## Tier claims

Range proofs would carry every other lab's receipts too, and bare receipts do not show that they were saved. A claim has one point proof per receipt:
1.6 KB and 0.08 ms of CPU to verify. It was 2.3 KB while each receipt had its own copy of the head. One proof for many keys would shrink it
further, and is not built. The first version exported up to the cap from every requester, so with 59 requesters a claim could have held twelve
times the receipts that its tier needs, and more than a proof file can encode.

## A lab that is caught late

A lab can pass its first check and cheat afterwards. Its unsampled results already have write-once receipts, so they cannot be replaced.
`job results` used to print them with a warning and succeed, which a pipeline would not notice. It now fails, and `--partial` skips them.

## Bugs that only a pool found

A fork stops fresh reads, so the first scan fell back to one replica. A lagging replica then gave a low count that was reported as complete.
The benchmark's history check caught it. A forked shard needs a quorum read too.

The output hasher first took the task index as a prefix, and the size check used the hasher's byte count. Every result was four bytes too long. The
sandbox and receipt tests all passed; the first end-to-end run failed.
