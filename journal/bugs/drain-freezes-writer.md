# A drain froze a writer with a deep lineage

- **Found by** a model acting as tester: one `node drain` kept a writer with 6,442 shards in `compute_move_delay` for over 2.5 minutes.
- **Cause:** every review of a move, and every proposal on a replica, read each ancestor of the shard from the spill file. Ascending keys make the depth proportional to the shard count, so each round took quadratic time.
- **Fix:** the directory links each shard to the oldest ancestor with the same group and replicas, so the count skips splits and reseals. Each open shard counts its moves once. The delays are unchanged.
- **Cost:** one more index per known shard.
- **Test:** `moves_are_counted_without_reading_the_splits_between_them`. On processes, with about 3,000 shards and a depth above 1,000, the old writer moved no shard in 78 s and mostly left its metrics requests unanswered. The new one moved all in 32 s, but see `large-drain-slows-down.md`.
