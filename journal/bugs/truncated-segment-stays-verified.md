# A log that lost whole batches counted as verified

- **Found by:** A model, by reading. A store test reproduces it; no process-level run was tried.
- **Symptom:** A last segment that was truncated exactly between two batches opened as an intact log. Two such replicas could
  [lose a saved write](two-rollbacks-lose-write.md).
- **Cause:** The only record of a batch's sync was the marker behind it, in the same file.
- **Fix:** After each sync, the log writes its end position into the file `last-segment-START`. A start whose log ends earlier marks the store as unverified.
  That file is never synced, so a power loss can make it outdated, but a [reboot marks the store](block-snapshots-lose-write.md) anyway.
- **Cost:** One write of 8 bytes to the page cache per batch, whose time was not measured. Version 4 of the data directory.
- **Test:** `truncation_at_a_batch_boundary_makes_the_store_unverified`.
