# The reserve gave no space on ext4

- **Found by** a model acting as tester: root filled three replicas' file systems, the commits in flight never completed, and their keys were unreadable.
- **Cause:** the log deleted `reserve` and allocated again. ext4 gives an ordinary user no block while fewer are free than root's reservation.
- **Fix:** the log renames `reserve` to the next segment. It first cuts the partial batch off the old segment, where no purge would find it, and syncs the rename before it writes.
- **Cost:** what the old segment had allocated ahead is given up. A start that must write, after an upgrade or a damaged last batch, still deletes the reserve.
- **Tests:** `test_reserve_unusable_on_ext4`, and two tests of the reserve in `crates/jesper-store/tests/store/space.rs`.
