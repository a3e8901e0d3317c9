# A restarted full replica never voted

- **Found by** a model acting as tester: with all five replicas up and the owner down, reads were refused as long as two restarted replicas stayed full.
- **Cause:** recovery ends when the log reaches the certified heads in the peers' first reports, which a full replica cannot store.
- **Fix:** once it has passed every other check of a restart, such a replica votes in reads with the highest of those counters, and with at least that term as its promise. After catching up to that counter it would vote the same or less, and a higher vote only makes a client require a newer head. So every read that is now accepted was already acceptable. The replica still signs no receipt or promise and serves no page.
- **Rejected:** ending the recovery, which would let an old disk vote for its own stale head.
- **Limit:** the model rejects the same vote for an unverified store, because no peer need have a saved write's certificate. It [needs a higher one](unverified-full-replica-never-votes.md).
- **Model:** `full_replicas` finds no stale read with three restarts and a liar, one unmarked old disk, or two marked ones. It rejects a vote of the target alone. It rejects a vote of the replica's own counter with a liar and an old disk together, which exceeds the guarantees. That case assumes that the reports at every restart cover what the disk has lost; a first version assumed it only for one restart, and had a stale read after a second, ordinary recovery.
- **Tests:** `test_restarted_full_replica_never_votes`, and the scenarios in `full_replicas.rs`.
