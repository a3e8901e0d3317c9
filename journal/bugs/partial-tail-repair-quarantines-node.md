# A partial repair of the log's tail quarantined the whole node

- **Found by:** A model that tested [parity files](corrupt-sector-quarantines-node.md). No release has the bug.
- **Symptom:** With its last three blocks damaged, a node lost all its shards instead of its tail. On three nodes, that lost an earlier saved write. The loss was reported.
- **Cause:** Parity rebuilt only the middle block, which held a sync marker. Recovery validated only the frames after that marker, so the replay met the damaged first block.
- **Fix:** Recovery keeps rebuilt bytes only as far as all frames from the last stored marker on are valid.
- **Cost:** None.
- **Test:** `a_rebuilt_sync_marker_after_unrepaired_blocks_costs_only_the_tail`.
