# A node that wrote during a restart never erased a later purge

- **Found by** a model acting as tester: 90 s after `rm --purge`, the value was still in that node's segment.
- **Cause:** a writer frees certified values, but erases them only when it applies their removal. A deposed writer stops following the shard.
- **Fix:** after a purge, an expiry or its term start, the writer asks the shard's former writers every 5 s to follow it, until they report that counter.
- **First attempt:** it also asked the writers of terms without writes, and `drain_replica_under_load` failed on their needless fetches.
- **Cost:** former writers keep their index current in a shard with removals.
- **Tests:** `test_interim_writer_keeps_purged_value`, and the scenario `purge_while_former_writer_is_cut_off` (200 seeds).
- **Follow-up (K50):** [the writer of an ancestor](ancestor-writer-keeps-purged-value.md).
