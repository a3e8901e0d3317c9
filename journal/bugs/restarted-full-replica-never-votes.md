# A restarted full replica never voted

- **Found by** a model acting as tester: with all five replicas up and the owner down, reads were refused as long as two restarted replicas stayed full.
- **Cause:** recovery ends when the log reaches the certified heads in the peers' first reports, which a full replica cannot store.
- **Fix:** once it has passed every other check of a restart, such a replica votes in reads with the highest of those counters, and with at least that term as its promise. After catching up to that counter it would vote the same or less, and a higher vote only makes a client require a newer head. So every read that is now accepted was already acceptable, and the quorum rule and its model are unchanged. The replica still signs no receipt or promise and serves no page.
- **Rejected:** ending the recovery, which would let an old disk vote for its own stale head.
- **Limit:** an unverified store must still catch up before it votes.
- **Tests:** `test_restarted_full_replica_never_votes`, and the scenarios in `full_replicas.rs`.
