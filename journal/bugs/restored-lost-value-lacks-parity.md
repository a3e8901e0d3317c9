# Parity does not cover a lost value after its repair (open)

- **Found by:** A model that read the code of [parity files](corrupt-sector-quarantines-node.md). Shown only in a test of the store.
- **Symptom:** A node imports zeros for a lost value and later fetches that value. Further damage in that MiB may then be unrepairable, as it is without parity.
- **Cause:** The repair overwrites the entry in place, and the parity still describes the zeros.
- **Rejected, by reasoning only:** Updating the stripe during the repair. Appends and hole punches write stripes on other threads, so it could restore a value that a punch has removed.
- **Left to try:** Queueing the update as a file operation.
- **Test:** `parity_covers_a_lost_value_after_its_repair`, expected to fail.
