# Timeouts on slow links

On a link of 10 to 100 Mbit/s, large transfers failed or sent up to 4.3 times their size. A transfer keeps 16 chunks of 1 MiB in flight,
and `sync` 64. At 10 Mbit/s those take 14 and 56 s, but each had a timeout of 10 s, and a download hedged after about 0.5 s.
Every hedge then lengthened the queue that had caused it. [Performance](../docs/reference/performance.md#slow-links) has the final figures.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Timeouts in proportion to the size | They would also delay every hedge and failover on a fast network |
| An adaptive window of chunks | It needs a slow start on fast networks, and does not cover values below 1 MiB |
| One slower clock for the whole client | A busy gateway would never time out a request to a dead shard |
| Each request excludes the time in which the network is busy | Chosen. Timeouts, hedges, failovers and window waits keep their rules and constants |

Progress alone is no bound, because a liar can send bytes forever. A limit from the number of open requests was rejected too: during a
`sync` of 2,048 small files it would have allowed 2 GiB. The limit comes from sizes that a manifest or a listing has proved.

## What each step gained

The figures are bytes on the link over file bytes, with a round trip of 30 ms. Headers alone give 1.048.

| Step | Case | Before | After |
|---|---|---|---|
| Exclude busy time | `get`, 20 MiB, 50 Mbit/s | 2.8 to 4.3 | 1.048 |
| Give listed values a chunk's hedge delay, and drop the rule that an answer to a later request ends the exclusion. That rule was a wrong guess: nodes answer votes before earlier reads | `sync` down, files of 0.7 MiB | 1.4 to 2.0 | 1.05 |
| Allow a pause of up to 3 s instead of 0.5 s, and 5 s instead of 2 s for one connection | `sync` down, 10 Mbit/s, a router queue of 1 s | 1.72 | 1.048 |
| Remove abandoned chunks from the send queue, and share a redirect between writes | `put` during a change of writer | 1.89 at 20 MiB | 2 chunks more at 16 MiB |
| Connect to the writer during the namespace read | `put`, 20 MiB, 50 Mbit/s | 82.7% of the link | 85.8% |

The change of writer first looked like a failover after a lost probe, and appeared in 1 of 24 runs. A trace showed that a new pool
balances its replicas and writers during its first upload. The same trace showed a download that abandoned its chunks at a seal (1.57),
so a read now finishes a transfer in progress. That change was not measured alone. Neither was the preflight, an empty write that
finds an unknown shard's writer before chunks are sent to it.

On loopback, a `put` of 100 MiB took 1.4 to 2.0 s without the exclusion and the limit on unsent kernel bytes, and 1.4 to 1.9 s with them.
Those were four alternating runs of a debug build on a busy machine, which would hide a small cost.

## What remains

An upload spends about 0.4 s on handshakes, the marker, TCP's slow start and three final writes, so 20 MiB reach only 75% of 100 Mbit/s.
With BBR and a queue of 20 ms, files of 20 to 30 MiB reached 53 to 81% of 50 and 100 Mbit/s, in one run on an overloaded machine before the last
three steps.
