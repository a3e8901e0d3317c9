# An upgraded full store exceeds its disk limit by its parity (open)

- **Found by:** A model that tested [parity files](corrupt-sector-quarantines-node.md).
- **Symptom:** A full store of release 0.3.0 used 120.7 MB with a limit of 120 MB.
- **Cause:** The first start adds 0.9% of parity to the checkpoint and the replayed log. Format version 3 set no space aside for it.
- **Not tried:** Omitting that parity on a full store, which leaves those files unprotected.
- **Test:** `the_parity_that_a_start_adds_fits_in_the_disk_limit`, expected to fail.
