# Punching a hole made a corrupt sector in the same MiB unrepairable

- **Found by:** A model that tested [parity files](corrupt-sector-quarantines-node.md). No release has parity.
- **Symptom:** One corrupt sector in an archive entry quarantined the whole directory at the next start.
- **Cause:** After a punch, the stripe's parity and checksums were computed again from the file, corrupt blocks included.
- **Fix:** The new stripe is computed before the punch, from the bytes that the old stripe rebuilds.
- **Second fix:** A crash between the punch and the write of the stripe had the same effect. The stripe is now synced first, and a block that it describes as zeros is rebuilt without its column.
- **Limit:** A power loss before that sync can tear the stripe, which then covers nothing.
- **Cost:** A stripe that is partly a hole is read whole before the punch. One that is all holes is no longer read. Each segment's punch takes one sync on the background thread.
- **Tests:** `a_block_that_was_corrupt_before_a_hole_punch_stays_repairable` and `a_corrupt_block_stays_repairable_after_a_crash_at_any_step_of_a_hole_punch`.
