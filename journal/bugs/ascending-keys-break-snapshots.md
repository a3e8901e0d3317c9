# A namespace of ascending keys in many shards could not get a snapshot

- **Found by** a model acting as tester. At 1,450 shards, `snapshot create` exited with 6: "its index is too large".
- **Cause:** each cut, page and history held its whole lineage, so the size grew with the shards times their depth.
- **Fix:** the index holds each succession once, and a reader verifies them when it opens the snapshot. The tester's case takes 23 MB for 45,000 records. Earlier indexes verify as before.
- **Cost:** format version 4 of proof files, snapshots and exports. A read of one key from a snapshot verifies all its successions.
- **Limit:** the proof file of a range still repeats the lineage in each page.
- **Tests:** `test_ascending_keys_break_snapshots`, and the mutation tests in `proof_files/mutations/snapshots.rs` for both forms.
