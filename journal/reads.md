# The client's read and write paths

All figures come from `examples/measure_cpu.rs` in jesper-client: a six-node dev pool on loopback, 20,000 keys, 1 KiB values,
3 s runs, versions alternated three times. The 32-core machine was shared (load average 40 to 90), so rates varied up to
fourfold. CPU time per operation is steadier, but inflated by cache misses.

## One implementation for tokio and the simulator

An operation is a sequence of quorum exchanges: a write can need a history read, which can need a redirect, which can need a
membership refresh. Hand-written `handle`/`poll` machines need a state for each nesting. The operations are instead `async fn`s
over an `Environment` trait, and `ManualEnvironment` gives them the usual interface without I/O. The hand-written form was not
built.

## Votes stay valid for the whole read

Repeating the whole quorum when a member reports a newer commit never ends on a hot key. Any vote cast after the read started
is valid, so the client computes the lowest counter that its votes allow and asks one replica for a head at or above it.

The first version let the serving replica wait for its own pending commits. That was a wrong guess for wide-area links: the
page returned after two round trips and could still be below another member's vote. At an 80 ms round trip, gets had a p50 of
83 ms and a p99 of 245 ms, and ranges a p99 of 487 ms. Above 20 ms the first page now never waits, and short scans read the next
shard concurrently. The gain of these two changes was not measured separately.

Still open: votes cover a range's whole remainder in the shard, not only the page, so a limited range on a busy shard takes two
round trips.

## Watermarks

The first design checked each read against the watermark at its start, and then kept the higher head. That lets a write's
reply, which has no log proof, or a concurrent read replace the watermark with a head of a later term that does not extend it.
A change of term now costs one extra read that links both heads. Within a term the sequence is trusted: only the owner can
break that order, and doing so is a fork.

## Compare-and-set

The writer is a member and can lie, so even a first "conflict" is checked against the key's history back to the request id's
creation time. After a lost attempt, a conflict is final only if the version has passed the expected one. "Not live" can become
true again, so that case ends as an unknown outcome. A test found that a write confirmed at a successor's base listed no
receipts; they now come from the seal's certificate.

## Failover on silence

Sending a write to the next node after 1 s of silence collapsed under bulk overload: clients sent 30 GB to save 4.6 GB. A
silent writer now gets a small probe first, and the value is sent elsewhere only if the probe is unanswered too.

## Client CPU

Microseconds per operation, 256 in flight on 4 threads. Each row adds one change to the row above.

| Change | Fresh get | 100-key range |
|---|---|---|
| First version | 60, 67, 71 | 710, 745, 765 |
| mimalloc in the calling program | 53, 59, 63 | 653, 655, 661 |
| Hash a page's headers and values in SIMD lanes | 56, 57, 60 | 371, 456, 457 |
| Plan once per burst of replies; skip an unchanged watermark | 50, 52, 58 | 387, 408, 439 |

Single-block BLAKE3 was 30% of a range. Cache-line contention between threads was the suspect for gets, but one pinned core
still took 48 µs, and the profile is flat: about 10% hashing, 18% kernel, and allocation and wake-ups for four requests. The
hashes alone need about 5 µs, so a get is far from its floor.

Verifying the signatures of concurrent operations in one batch, with many small shards (`split_record_count=300`, 64 puts in
flight): 166, 179 and 218 µs per put without it, and 152, 160 and 168 µs with it. At 1,300 puts a second few replies arrive
together, so the gain is near the noise.

## Hedging

A fixed rule (smoothed round trip plus four deviations) hedged whenever a queue grew, although every member was equally late.
Now a request is hedged only after another member has voted, and pages have their own estimate. Replies per read at saturation,
where 4 is the minimum:

| | Get | Range |
|---|---|---|
| Fixed rule | 4.09, 4.15, 4.16 | 4.29, 4.35, 4.39 |
| Stragglers only | 4.04, 4.07, 4.08 | 4.19, 4.27, 4.27 |

Later runs at higher machine load gave 4.14 and 4.37 again: uneven scheduling makes real stragglers.

With one replica stopped by SIGSTOP and 16 operations in flight, p99 in ms, healthy and then stopped:

| Run | Get | Put |
|---|---|---|
| 1 | 6.0, 6.4 | 21.2, 20.3 |
| 2 | 1.4, 2.7 | 5.1, 16.0 |
| 3 | 7.2, 8.4 | 22.2, 26.0 |

The healthy figures of run 2 suggest that the machine was briefly quiet, so its ratios may show load rather than the fault.

## A replica that stalls

With one replica stopped for 90 ms of every 100, get p99 rose from 3.0 to 6.7 ms and from 4.3 to 94 ms. By the code, a
hedged request left no latency sample, so the replica regained its rank after each short avoidance, and its slow pages
could raise the shared hedge delay. The time that such a request stayed unanswered now counts against the replica's rank.
Adding it to the round trip itself also delayed later hedges, which a test caught. That penalty gave ratios of 0.5, 2.4 and 2.04,
because real reads still found out whether the replica had recovered.

The penalty is gone. A late replica now returns only after it has answered probes, which are extra requests for a vote. Get p99
during the stalls over that before them, on a quiet machine (`measure_faults.py slow-replica --rate 2000`):

| Code | Ratios |
|---|---|
| Probes | 1.7, 1.6, 1.4, 1.6 |
| Also jitter, because probes fell into the same phase of each stall; and four failures instead of one for a late vote; with other changes | 1.2, 2.9, 3.2 |

A log of each read's requests, on a shared machine, showed two defects:

- With four failures, a healthy replica that was late once stayed avoided for seconds, and the busy signer voted in 6% to 39% of the
  reads. With one failure again, it votes in 0.1% to 10%.
- Some labs had a hedge delay of 21 ms instead of 2 ms, which caused 16 of the 23 delayed reads. An unmeasured replica ranks
  first and only serves pages, so it stays unmeasured. The fourth lowest estimate was then the highest one, of a replica that
  was never asked again. That estimate no longer counts.

With both fixes the ratios were 1.4, 1.0 and 1.1 on the shared machine, whose fault-free p99 is at least twice the quiet one.
