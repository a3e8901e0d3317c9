# Parity did not cover a lost value after its repair

- **Found by:** A model that read the code of [parity files](corrupt-sector-quarantines-node.md). Shown only in a test of the store.
- **Symptom:** A node imports zeros for a lost value and later fetches that value. Further damage in that MiB may then be unrepairable, as it is without parity.
- **Cause:** The repair overwrites the entry in place, and the parity still describes the zeros.
- **Fix:** Every overwrite in place first updates the parity of the blocks that matched it. That also covers damage that a compaction had copied.
  A lock per segment orders this with appends and hole punches, which write stripes on other threads.
- **Limit:** Neither write is synced, so a power loss can keep only the value.
- **Cost:** A repair reads the blocks that it replaces, on the core thread.
- **Test:** `parity_covers_a_lost_value_after_its_repair`.
