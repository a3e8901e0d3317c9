# An unusable reservation made an empty node refuse other labs

- **Found by** a model acting as tester, as an unreleased regression of [the reservation](other-shard-takes-erased-space.md).
- **Cause:** only a finished transfer released the reservation, and the shard had outgrown the node since the erasure.
- **Fix:** the replica also releases it when a transfer has failed and its target does not fit although all garbage is freed.
- **Cost:** other shards can then take the space, so the replica can stay empty even if its shard shrinks later.
- **Test:** none in the suite. The tester's script, whose set-up is a race, failed in 4 of 4 runs before the fix and passed its one run after it.
