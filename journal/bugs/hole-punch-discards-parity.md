# Punching a hole made a corrupt sector in the same MiB unrepairable

- **Found by:** A model that tested [parity files](corrupt-sector-quarantines-node.md). No release has parity.
- **Symptom:** One corrupt sector in an archive entry quarantined the whole directory at the next start.
- **Cause:** After a punch, the stripe's parity and checksums were computed again from the file, corrupt blocks included.
- **Fix:** The new stripe is computed before the punch, from the bytes that the old stripe rebuilds.
- **Limit:** After a crash between the punch and the write of the stripe, the next punch takes the file's bytes as they are.
- **Cost:** A stripe that is partly a hole is read whole before the punch. One that is all holes is no longer read.
- **Test:** `a_block_that_was_corrupt_before_a_hole_punch_stays_repairable`.
