# Overload and fair shares

## Problem

A node processed all input in arrival order, so one lab's burst delayed every other lab. Offered 60,000 updates a second,
a pool of 60 labs saved 59,000 in the first second and 3,500 in the tenth.

## Decision

`docs/architecture.md` has the rules. The reasons:

- **Shares are per round, not a weighted fair queue per item.** The core does its work in one flush per round, so the order
  within a round changes nobody's latency. Only the round's length does.
- **Commits are delayed, not refused.** A late receipt slows the owner's writer and then its clients, with no new message. A
  dropped commit costs a catch-up, so it is the last resort.
- **Receipts have their own class.** Otherwise a bursting lab's receipts for other owners would wait behind its commits.
- **Most shedding happens in the client.** Refusing a vote or a 1 KiB write costs a node nearly as much as receiving it.
- **The window's queue is first in, first out.** The earlier polling favoured new writes, which can starve a closed loop.
  Order alone would start every write just before its deadline, so a write is refused after half its timeout.

## Steps

`run peak --labs 60 --shards 2000 --preload 120000 --timeout 4s`, 10 to 16 s, one run each. Unless a row says quiet, other
work took a varying part of the machine, and equal runs differed by up to a factor of two.

| Change | Before | After |
|---|---|---|
| Ordered window and probes per node, 60,000/s | not measured | 9,100 and 12,300 puts/s; latencies of up to 19 s with a 4 s timeout |
| Node shares, immediate refusals, a higher priority for the generator, and a commit interval per node (only together) | 12,300 puts/s | 34,800 |
| No backtrace per refused operation, 80,000/s of 128 bytes | 19,700 puts/s | 44,400 |
| Hard limit on a contended machine; other labs' update p99 before and in a burst of 100,000/s | 541 and 1,589 ms (quiet, 25,000/s) | 219 and 524 ms (20,000/s of 256 bytes, limit 20%) |
| No probe of a writer that reported overload; terms started | 425 (quiet, 90,000/s) | 3 to 70 (100,000/s of 128 bytes) |
| Later and fewer probes for late receipts and certificates; bytes that the nodes sent | 9.3 and 10.0 GB | 8.0 GB; no gain in goodput was visible in the noise |

The limit was then raised to 25%, because the busiest node of the main job needs about 14% by the same estimates.

## Wrong guesses

- That the pool collapsed. At first the generator did: ten threads among 120 busy nodes got too little CPU, and with
  `RUST_BACKTRACE` set every refusal took a global lock. Latencies above the timeout showed it.
- That fair shares within each node suffice. On one machine no replica was saturated, so the burst got 70,000 writes a
  second and took the other nodes' cores and disk.

## Not built

A window for reads. One per shard would not bind, since a lab has few reads open per shard. One per client would let a
single slow owner throttle its reads of all others. Reads therefore keep their offered rate under overload and displace writes.

## Result

Both targets were missed (`docs/performance.md`). The 12 s runs above hid a further decline after the twelfth second, whose
cause is unknown, and 788 terms still started in 20 s. The cause of the other labs' tail in a burst was not isolated
either. In one run it came from a few owners, so the nodes that hold the burst's hot shards, and its splits, are suspects.
