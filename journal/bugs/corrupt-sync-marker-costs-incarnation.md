# A corrupt last sync marker costs the node its incarnation (open)

- **Found by:** A model, as the remainder of [a corrupt sector](corrupt-sector-quarantines-node.md).
- **Symptom:** The last sync marker holds other bytes than zeros on three replicas. Every entry survives, but their shards report a possible loss and refuse reads until `jesper accept-loss`.
- **Cause:** The next batch starts at that marker, so the damaged bytes may hide a synced batch.
- **Rejected, by reasoning only:**
  - An unverified store instead of the incarnation. It rejoins on the reports of its peers, so with one liar among them a saved write could be lost without a report.
  - Trusting the log's end in `last-segment-START` or in the parity file. Neither is synced, and a failure to write them is ignored, so both can miss the last batch.
  - Treating it as a torn write if only zeros follow the marker. That covers only damage within its 25 bytes, and not a corrupt sector.
- **Left to try:** A second sync per batch, of that end position, before any receipt.
- **Test:** `test_corrupt_sync_marker_costs_incarnation`, expected to fail.
