# A corrupt last sync marker cost the node its incarnation

- **Found by:** A model, as the remainder of [a corrupt sector](corrupt-sector-quarantines-node.md).
- **Symptom:** The last sync marker held other bytes than zeros on three replicas. Every entry survived, but their shards reported a possible loss and refused reads until `jesper accept-loss`.
- **Cause:** The next batch starts at that marker, so the damaged bytes may hide a synced batch.
- **Fix:** The store is unverified, and keeps its incarnation, if all entries up to the end in `last-segment-START` are intact or rebuilt, and no byte after the marker
  there is unreadable or other than zero. A clean stop truncates the segment after the marker, so this holds for any repairable damage then.
- **Why no write is lost:** A batch is longer than its marker, and its `fdatasync` makes the file's length durable before any receipt. It can therefore be hidden only by
  zeros or by a lost length. Recovery already treated those as a torn write, or as no damage at all.
- **Cost:** One `ftruncate` per clean stop. No format changes: every start already truncates the segment there. A stop of 0.4.0 does not, nor one on a full file system.
- **Open:** A corrupt last sector after a crash: `test_corrupt_last_sector_after_crash_costs_incarnation`. After a power loss, no fix is possible without a second durable
  write per batch. In one run the log ends at E. In another, a small batch after E is synced and receipted, and the power fails before its marker, parity and end position
  reach the disk. If that sector is then corrupt, both runs leave the same bytes, and the second must not vote. `damage_that_hides_a_synced_batch_changes_the_incarnation`
  builds that second state.
- **Rejected, by reasoning only:**
  - An unverified store for all such damage. It rejoins on the reports of its peers, so with one liar among them a saved write could be lost without a report.
  - Trusting the recorded end after a crash without a reboot. A failure to write it is ignored, and a failed writeback is never seen.
  - A second sync per batch, which doubles the disk's part of each commit's latency.
- **Tests:** `test_corrupt_sync_marker_costs_incarnation`, `test_corrupt_last_sector_costs_incarnation` and `a_damaged_last_block_after_a_clean_stop_keeps_the_incarnation`.
- **Later:** The argument about zeros was wrong. Release 0.5.0 [trusts only a clean stop](../unverified-starts.md#log-recovery), and states the open case as a condition.
