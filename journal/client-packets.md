# The packets between clients and nodes

## The account

On 3,000 nodes the clients exchanged 183,000 of the servers' 529,000 packets a second at 25,000 updates/s, and 366,000 of 859,000 at 50,000. The clients have different mixes, and a fit
of two of them gives 1.65 packets per write, and 11.8 per get with its share of the ranges and tasks. Temporary counters in `benchmarks/wide_area.py --servers 8 --labs 8 --nodes-per-server 6 --rate 100` gave the kinds:

| Clients' requests a second, in one run at 800 updates/s | |
|---|---|
| Writes | 792 |
| Votes and first pages of 387 gets | 1,548 |
| The same for 22 ranges, which read 2.9 shards each | 249 |
| Second pages, for keys that were being written | 82 |
| Tasks, whose service lane has no datagrams | 31 |
| Hedged votes; read barriers among them | 14; 3 |
| Routes and probes | 5 |

Only 16 datagrams a second were bare acknowledgements, and 1% of the clients' writes to the control lane used TCP. **Reads are within 6% of their floor of eight packets,** so no tuning of them gains much.

The nodes' own counters at full size showed a better target. The busiest writers, which decide the put p99, sent about one datagram per update and 400 TCP writes a second, without any loss. One commit above 32 KiB had moved
each connection to TCP for seconds. Each client thread had its own connection, so few answers shared a packet.

## Changes

One owner took 450 puts a second from one process with three threads, on one emulated machine with three writers, for 12 s. Each row adds a change to the one above. There were three alternating runs on a busy host, and no joint check found a violation.

| Change | Packets a second on the writers' machine | Put p50, ms | Put p99, ms |
|---|---|---|---|
| Before | 1,284, 1,172, 1,237 | 122, 133, 133 | 180, 192, 192 |
| The load generator's threads share a lab's connections | 1,228, 1,214, 1,215 | 130, 131, 133 | 174, 186, 182 |
| A steady stream of writes leaves every 10 ms | 1,050, 1,019, 899 | 129, 133, 139 | 184, 184, **614** |
| Acknowledged datagrams pay for later duplicates | 877, 911, 924 | 137, 135, 137 | 194, 184, 198 |

Together they save **a quarter of a busy writer's packets, for about 5 ms.** Sharing gains nothing alone here, but batches form per connection. The 614 ms are unexplained; runs without any change had such stalls too.
At full size a client sends a busy writer 60 to 130 puts a second instead of 150, so the gain there is smaller, and was not measured alone.

A write waits only while an earlier one has been unanswered for 40 ms, and not within 4 ms of a response. Closed loops therefore keep their rates:

| Callers, at 80 ms between sites | Puts a second without batches | With them |
|---|---|---|
| 8 | 66, 67, 66 | 66, 65, 66 |
| 64 | 470, 468, 472 | 469, 469, 469 |
| 256 | 1,905, 1,892, 1,860 | 1,893, 1,899, 1,901 |

In the sequencer's test, 20 large commits among 300 now cause 30 writes to TCP instead of 116.

## What failed, or was not built

| Option | Result |
|---|---|
| Datagrams of up to 63 KiB | With a tick of about 50 KB, 79 instead of 71 TCP writes a second, and more duplicates, because two datagrams fill the window. One run |
| Hedging a page that waits for a certificate one round trip later | Hedged votes of gets: 10.5, 14.3 and 6.5 a second before, and 19.2, 6.2 and 9.0 after. We had blamed these waits, but the count followed the host's stalls. Reverted |
| Batching or sharing reads' votes | By calculation: at 50,000 updates/s a lab reads 417 times a second from 2,500 nodes, and about 17 times from its busiest group. A wait of 20 ms would save under 2% |
| Asking the near replica for its page only after the votes | By calculation: it saves the second page, about 1% of all packets, but that replica's later vote would delay hot keys by up to 40 ms |
| Proving freshness by the tick's receipts | It would save up to a fifth of all packets. But the writer keeps no values, so a read would take a round trip to it, a wait for the tick and a commit: about 200 ms instead of 83. It would also move the reads onto the busiest machines |

The get p99 of 243 ms at 25,000 updates/s is therefore unchanged. About a fifth of the gets wait for a commit and take up to 165 ms, and 1.9% took over 200 ms. Each seal redirected each process once, which is about 1% of the reads.

## `status` and a new process

With 8 owners of 209 shards each, `status` received 30.6 MB, nearly all of it lineages, which it fetched from two nodes. That is about 230 MB for the pool of 3,000 nodes. An empty request now selects one node: 16.4 MB, and no wait for the slower one.
Verifying the signatures of 64 seals in one batch halves the curve arithmetic and hashes more, for 16% fewer samples in one pair of profiles. The whole command took 638, 570 and 594 ms of CPU time before, and 472, 560 and 504 ms after. It was not timed at full size.

A process starts in 9 to 10 ms of CPU time with a cached membership of 3,000 nodes, and in 26 ms without. The rest is the floor of [three and four round trips](read-path.md#a-new-process), and the state directory's fsyncs. Two options were not built:

- A namespace's existence could stay cached on disk for 5 s. A put after another machine's deletion would then succeed, and only repeated commands would gain.
- The lineage could be stored during the read, for an estimated 20 ms. A failed read would then store a seal that a second one may replace, and stored seals never change.
