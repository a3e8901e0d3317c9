# Replica groups and the commit clock

All runs: 180 nodes on 60 one-core machines in four sites, 80 ms apart, 16 two-core clients, builds without LTO. Latencies are in ms.
The tables of the first three sections are single runs of 10 to 20 s phases on one pool, whose busiest lab had a machine of half the usual speed.

## The cause

At db20a57 each of 1,500 shards had replicas of its own, so a commit held 1.3 updates and nothing shared a packet. Tunnels and the
kernel used more CPU time than the nodes. Relays, commit epochs, CPU-dependent commit intervals and read batches each compensated for a part of that.

Groups keep the shard as the unit of proofs and failover, and share only placement and timing. Proofs, certificates and quorums are
therefore unchanged, and version 1 lineages stay valid. One log per group would have saved the per-shard heads too, but needs new proofs.

| Design | Updates/s | Put p50 / p99 | Get p99 | Range p99 | Owners within 250 | Median CPU | Packets per update |
|---|---|---|---|---|---|---|---|
| db20a57 | 3,000 | 104 / 339 | 235 | 270 | 58 | 60% | 44.1 |
| | 6,000 | 151 / 409 | 299 | 335 | 43 | 80% | 32.6 |
| | 9,000 | 239 / 1,310 | 581 | 720 | 3 | 95% | 28.0 |
| One group per node (198) and the clock, without the four mechanisms | 3,000 | 115 / 190 | 194 | 247 | 59 | 47% | 34.9 |
| | 6,000 | 126 / 229 | 241 | 260 | 58 | 62% | 24.0 |
| | 9,000 | 159 / 487 | 335 | 405 | 39 | 78% | 21.0 |
| Only the groups that are needed (119) | 7,500 | 120 / 389 | 253 | 323 | 57 | 57% | 18.6 |

The clock costs 11 ms of median latency at 3,000 updates/s.

## What did not help

At 9,000 updates/s, switched every 10 s within one run. The base had the first three options on. Its two phases differ by more than
any option does, so only the packet counts are reliable.

| Change from the base | Put p99 | Packets per update |
|---|---|---|
| None, at the start and at the end | 417, 901 | 19.4 |
| No deferred replica | 557 | 20.1 |
| No coalescing of client requests; p50 143 instead of 155 | 393 | 19.1 |
| No certificate requests by voters | 352 | 18.3 |
| Ticks 1.5 times as far apart; p50 178 | 450 | 18.3 |
| Ticks 2.25 times as far apart | 462 | 17.4 |
| A sleep of 4 ms between rounds | 614 | |
| The adaptive sleep between rounds, on one core | 729 | |
| Replicas report being busy from 60% instead of 75% | 532 | |

In three alternations at 7,500 updates/s, the deferred replica gave a p99 of 335, 245 and 286 against 323, 303 and 294 without it, and 3% fewer packets. That
does not pay for a message type and three constants. It and the coalescing are in `experiments/packet-batching`. Ticks two thirds as far apart gave a
p50 of 116 instead of 124, at 2% more CPU time.

Reno in place of the machines' BBR showed no gain (p99 239 at 6,000 updates/s), and would slow transfers on lossy links. The 7,500 runs and the second growth run used it.

## Growth

`growth` for 80 s at 6,000 updates/s.

| Design | Put p50 / p99 | p99 of the 20 s windows | Owners within 250 | Seals | Terms |
|---|---|---|---|---|---|
| One group per node, and a directory flood at every tick | 126 / 1,474 | 1,179, 1,032, 1,163, 2,457 | 45 | 1,520 | 238 |
| Only needed groups, byte balancing only with spare CPU time, one flood a second; with the deferred replica | 116 / 647 | 901, 532, 356, 630 | 54 | 962 | 125 |

The wrong guess was that every node should write a group: the small labs' moves took CPU time that the large ones needed.
The slowest 1% of the second run had three causes: new connections in the first 1.3 s (about 1 s), the busiest lab's writer
changes on a saturated machine (1 to 2.5 s), and other labs' group changes and moves (300 to 600 ms).

## Alternating with db20a57

Three pools of 60 servers each ran both builds, in 25 s phases after a ramp. Groups are `853bad0`. Each cell has the three pools.

| Updates/s | Build | Put p50 | Put p99 | Owners within 250 | Refused | Packets per update | Median CPU % |
|---|---|---|---|---|---|---|---|
| 3,000 | db20a57 | 101, 106, 101 | 409, 274, 307 | 57, 53, 57 | 0 | 45, 45, 46 | 60, 61, 61 |
| | Groups | 116, 118, 115 | 188, 178, 413 | 60, 59, 57 | 0 | 29, 27, 29 | 48, 45, 47 |
| 4,500 | db20a57 | 117, 135, 114 | 614, 942, 385 | 57, 43, 55 | 0 | 37, 38, 38 | 73, 73, 72 |
| | Groups | 122, 122, 119 | 227, 212, 307 | 59, 56, 55 | 0 | 24, 22, 24 | 57, 54, 56 |
| 6,000 | db20a57 | 159, 172, 147 | 1,409, 1,490, 745 | 39, 16, 37 | 124, 0, 0 | 33, 33, 33 | 82, 83, 83 |
| | Groups | 133, 128, 129 | 376, 294, 540 | 49, 43, 41 | 0, 0, 93 | 21, 20, 22 | 65, 63, 67 |
| 9,000 | db20a57 | 249, 278, 239 | 6,160, timeout, timeout | 0, 0, 1 | 2,014, 4,283, 6,347 | 29, 29, 29 | 96, 97, 95 |
| | Groups | 157, 157, 153 | 565, 1,507, 876 | 37, 14, 25 | 0, 127, 0 | 18, 18, 18 | 80, 77, 80 |

The 93 refusals were one client's puts to one node during 12 s, while that node served other clients at its usual latency. A stalled
link fits that, but the cause is not established. In the run with 413 ms, one machine's host withheld 51% of its CPU time.

With the delegation of writers disabled, the second pool had a p99 of 307 at 6,000 updates/s for 180 s, and 49 owners within 250. The other two had
266 and 223 with it. The pools differ by as much, so that decides nothing, and delegation stays.

## A livelock of copies

`growth` for 100 s on the same three pools, with one seed per pool:

| Build | Put p99 | Refused |
|---|---|---|
| db20a57 | All time out | 27,314, 18,556, 22,018 |
| `853bad0` | 2,523, timeout, 966 | 181, 78,504, 0 |
| `8370185` | 729, 794, 638 | 0, 25, 0 |

In the worst run, five learners each fetched 25 shards at once. A fetch's first page is exempt from the repair budget and timed out after
2 s. Once a source's queue was longer than that, every reply was discarded and requested again: three sources sent 4 GB and reached
their queue limit of 256 MiB, while the learners imported almost nothing. `8370185` allows two copies per source and doubles the timeout. Other changes
lie between those commits too, and its second pool lost a machine in that run. The simulator has no send queues, so only unit tests cover the fix.
