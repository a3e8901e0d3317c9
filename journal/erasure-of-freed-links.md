# Erasing the values of trimmed and dropped links

A purge finds values through their headers. [Trims](bugs/purge-misses-trimmed-values.md) and [moves](bugs/purge-misses-former-replica.md) freed the headers and left the bytes.
Only the chosen option was built, and its write amplification was not measured at scale.

| Option | Result |
|---|---|
| Erase at the expiry | Rewrites a segment for each expired value, although the header still leads to it |
| Mark segments with trimmed values, and compact them at a purge of a trimmed key | Cheapest without purges. It needs a new checkpoint format, makes one purge rewrite most of the log, and does not help after a move |
| Erase when the header is freed | **Chosen.** One function has the rule, and no format changes. Recovery repeats it |

A trim's erasure does not start a checkpoint. It waits for the slower one of expiries, 1 s per 50 KB of checkpoint, so that one compaction removes many values. A purge of the key starts one at once.
A dropped copy gets no later purge, so it starts the checkpoint itself.

In the worst case, each retention pass trims one value of every segment, and the node rewrites its log once per pass. Compaction uses at most a quarter of the disk's time.

An upgrade could erase what 0.5.0 has left, by compacting every segment with garbage. That is every segment, and compaction precedes checkpoints, so new purges would wait for a rewrite of the whole store. It was not built.
