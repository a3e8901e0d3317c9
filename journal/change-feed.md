# The change feed, and finding slow nodes

## Waiting for changes

A consumer listed a whole prefix to find one change. "Changed since" proofs already existed for tallies.

| Option | Idle cost per shard | Outcome |
|---|---|---|
| Read every 500 ms | 8 requests a second, by count | The first version. It remains as the fallback while two replicas are down |
| The writer pushes changes | None | Not built: it adds work to each commit, and the owner alone could delay every watcher |
| One replica holds a request | 5 requests per 30 s | Not built: a paused or lying replica delays the feed by 30 s |
| All five hold one, and two answers prompt a read | 9 requests per 30 s; 592 bytes received in 35 s | Chosen |

Replicas check held requests on their 100 ms tick, not per commit, so the tick dominates the latency. `measure_watch`, on the `dev`
profile, six nodes and a shared 32-core machine with a load average near 50, five runs each:

| 100 changes among | Seen after | Bytes received | The same from a stored cursor |
|---|---|---|---|
| 10,000 keys | 67, 78, 95, 88, 104 ms | 51 KB | 2, 5, 9, 3, 3 ms |
| 1,000,000 keys | 65, 65, 72, 64, 60 ms | 78 to 91 KB | 5, 11, 5, 6, 6 ms |

## The cursor

The tally's cursor holds only sequences. A forced seal or a restored pool reuses sequences, so that cursor would skip changes
silently. The feed's cursor holds each head's hash, and a head of another term needs a log path.

Wrong guess: each read first required the highest counter in the cursor's part of the known shard. A new client knows only the shard
before a split, so it asked the left half for the right half's counter, and timed out. It now requires the counter of the first key.

Retention amends headers, which raises a leaf's sequence without a change. The feed reads that key's history to tell the two apart.

## Authors

A node list drops a revoked user, and its encoding is released. The key ring already kept revoked keys for ever, so it now keeps their
names too. A record of names in the lab's tree would not work for `user revoke --offline`.

## Slow nodes

Probes would add messages, and miss a slow disk. Writers time receipts instead: five hash lookups per commit and one per receipt.
That cost was not measured.

Timing every commit would count one pause once per shard and commit. With one timed commit per peer, a stall is one sample among many
fast ones, so a percentile hides it. The rule therefore compares time: slow samples must take 60% of the wait. A stalled writer would
blame all its replicas, so it drops the samples that span a gap in its own ticks, and reports itself.
