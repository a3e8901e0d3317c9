# Large values: credit, relays and references

## The problem

On a lab uplink of 100 Mbit/s, `sync` of four 20 MiB files saved nothing, and other processes' puts of one byte timed out. A model that tested the product found both.
The writer sent each byte five times, inside the shard's ordered log. The client counted chunks instead of bytes, and shed its own.
An earlier measurement at 80 ms gave 23 MB/s on 1 Gbit/s uplinks, and 79 to 91 with a prototype that relayed whole commits without authentication.

## Options

| Option | Verdict |
|---|---|
| Relay whole commits | Not built. A small write still waits in the log behind the large commit, and now for a further hop: 8 s per chunk at 1 Mbit/s. Gaps, stalls and takeovers would all need to know about commits in transit |
| Keep chunks in shards of their own | Not built. Inline values of up to 1 MiB share their keys' shards |
| Distribute the value first, and commit references | Chosen ([design](../docs/internals/large-values.md)). The log, receipts and recovery are unchanged, and a lost piece is an ordinary gap. It costs a large value 1.5 round trips, and a second hash |
| A credit request per value | Not built: a round trip each, and grants that must expire. One poll per 100 ms carries credit and progress for all values |
| Send a replica that confirms nothing a direct copy | Rejected: one liar would halve the owner's rate. It fetches from the other replicas |

## Figures

`benchmarks/large_values.py`, 80 ms, BBR, stores in memory, eight cores of a machine with a load of 55 to 180, no link-time optimization. Each row is one or two runs, so small differences
mean nothing. The rates include about 1.5 s for the command's start and end.

| Step, on 1 Gbit/s uplinks | File | Put, MB/s | Owner's bytes | Small puts' p50 / p99 in ms: idle; beside the upload |
|---|---|---|---|---|
| Before | 192 MiB | 20 | 5.02 | 112 / 141; 737 / 987 |
| Relays and credit | 384 MiB | 29 to 34 | 1.01 | 105 / 142; 157 / 247 |
| 24 MiB per shard instead of 4, with ample space | 512 MiB | 58 to 66 | 1.01 | 113 / 140; 172 / 329 |
| Paced pieces, and the node's new commit clock | 768 MiB | 74 to 80 | 1.01 | 104 / 315; 118 / 352 |

The link's limit is 125 MB/s, and the goal of 105 is missed. Before pacing, the window settled at 12 to 15 MiB with a latency of 150 ms, because bursts made answers late
while the link was still idle at times. The last row's idle p99 shows that the machine disturbed that run.

With unlimited uplinks and the socket buffers of `deploy/60-jesper.conf`, one run of 768 MiB on cores that other work shared gave 44 MB/s for the put, 98 for the get and 165 for the repair.
The put and the get are far below their goals of 300 and 600. The cause was not isolated: a busy CPU also makes answers late, which shrinks the window.

Later runs on a quiet machine of 32 cores, three each and alternately, with 2 GiB, compared two settings of the window. The second calls an answer late only beyond 30% of the round trip and
after 60 ms instead of 30, and decreases and grows in smaller steps. Its parts were not measured separately.

| Setting | Put at 1 Gbit/s | The same at a load of about 140, 1 GiB, one run | Unlimited | Small puts' p50 beside an upload | Their p99 of 500 puts: idle; beside it |
|---|---|---|---|---|---|
| First | 92, 97, 97 | 37 | 135, 179, 176 | 120, 105, 106 | 303 to 331; 315 to 430 |
| **Second** | 98, 98, 99 | 70 | 171, 178, 180 | 117, 117, 118 | 307 to 364; 352 to 450 |

The second gains little on a quiet machine and costs small puts about 10 ms, but scheduling delays no longer halve the rate. The idle p99 of 300 ms is unexplained; a warm-up of 2 s did not lower it. At a load of 70, single runs of both gave 50 to 54.
By calculation, a credit of 60 MiB and a shard's 24 MiB each cap an unlimited put near 250 MB/s; the highest rate over half a second was 227. A get reached 790 for half a second, but takes
2.5 s to start, and has pauses whose cause is unknown. Discarding its bytes gave 221 to 444, so the output file is not the limit.

In the simulator at 20 Mbit/s, two seeds each, an upload of 24 MiB reached 86% of the link. With one faulty replica it reached these shares of that rate:

| Fault | Rate | Owner's bytes |
|---|---|---|
| A relay with a twentieth of the uplink | 86% | 1.06 |
| It corrupts every piece | 86% | 1.08 |
| It leaves out one replica | 89% | 1.02 |
| It declines | 87% | 1.02 |
| A replica confirms nothing | 84% | 1.02 |
| All five decline | 22% | 5.05 |

## Wrong guesses and failures

- **Relays alone gained little.** A shard's commits in flight must fit the replicas' reserve of 8 MiB, which allowed 38 MB/s. Replicas now report ample space in their answers.
- **Eight pieces per window moved as a convoy.** All five connections finished together, and the owner idled while the relays sent. The window now has 32.
- **A pause of 0.5 s after a decline cost 20% more bytes.** The idle relay was always the next choice. Each answer now says whether its sender would relay.
- **False timeouts ended all relaying at 1 Mbit/s.** A relay's answers waited behind its own copies, and the backoffs only grew. Successes now shorten them.
- **Waiting for the fifth replica made a lone put of 200 KB take 1.1 s** beside one slow replica. Up to 256 KiB now take no relay, and wait only briefly for the last two.
- **Wider windows did not speed up a repair.** It stayed at 38 MB/s, because the kernel's send buffer of 4 MiB is the same limit. The prototype's proxy had hidden that.

- **Gets used one connection.** A replica was chosen by its round trip, and the first sample includes handshakes for all but one. That replica served 99% and 52% of two gets.
  Counting each replica's unanswered chunks brought the busiest one to 35% and 42%.
- **A put timed out behind a queue of 12.5 kB** although bytes kept leaving. The queue dropped the client's large segments, so its kernel sent 7 kB a second, and the socket became
  writable once in 9 s. The client now asks the kernel for its unsent bytes while a write is blocked.
- **A write whose conflict stayed unconfirmed never returned** (random seeds 3536 and 6629). Each repeated upload counted as progress.

## Review

A model that did not write this reviewed it, and found two bugs.

- **Audits never finished on a slow link, and filled it.** An auditor repeated its challenge every 2 s with a new nonce, so each answer of 2 MiB arrived too late to count and
  queued another. The third attempt also asked three more replicas to challenge. The bug is older than the relays. It was behind the failures of `concurrent_gets_fail_on_slow_link`
  (two runs in three), `upload_over_one_megabit` (seed 8) and probably `upload_through_relays` (seed 2). A challenge now keeps its nonce, and its auditor neither repeats it nor starts
  another audit for the time of its values at 0.8 Mbit/s. The cost: a silent replica with large values blocks its move after about 25 s instead of 4, and may fail
  only after twice `repair_grace_ms`.

  | `audit_over_one_megabit`, 180 s | Answers sent | Audits passed |
  |---|---|---|
  | Before, two seeds | 137 and 142 | 0 |
  | After, mean of 12 seeds | 25 | 19 |

- **References let a lying owner exceed the frame limit,** which had been the only bound on a commit's size. A replica accepted 36 MiB, which it could have sent to no other
  replica (`refer_to_more_than_one_frame`). A restored commit now has at most 8 MiB.

## What remains

- A split makes the client send that shard's held values again: 13% of an upload of 24 MiB. With the moves that follow it the owner sends 1.4 to 2.1 bytes
  per byte, because learners get direct copies. `upload_through_split` allows 1.25 without the moves, and `upload_through_split_and_moves` 2.5.
- The client still has the transfer clock. A plain inactivity timeout suits uploads, whose receiver is the client's own lab, and they have one. For a download it would let a replica
  that sends a byte now and then suppress every hedge, and the minimum rate and the bound that prevent this are most of the clock. Its removal was not attempted.
