# With two replaced disks, a repair waited for the last writer

- **Found by:** A model acting as tester. The shard had no quorum while its last writer was down, and `status` showed only a warning.
- **Cause:** A write can be saved by the writer, the two replicas that lost their disks, and one more replica. If that one lies,
  only the writer's promise reveals the write, so the candidate waited until the writer returned or was retired.
- **Wrong guess:** The first answer kept the wait, because the loss would be silent. A reviewing model doubted that. Clients already derive a
  possible loss from a forced seal with three promises, and no replica checks the writer's promise.
- **Fix:** With three remaining replicas, the candidate forces the seal once that node has been down for `repair_grace_ms`.
  Until then, `status` reports `no_quorum` and names the writer.
- **Cost:** The range then needs `accept-loss`, even if the writer returns later and nothing was lost.
- **Tests:** `test_repair_waits_for_last_writer`, and the scenarios `repair_without_last_writer` and `hide_write_of_stopped_writer`.
  The model `possible_loss` uses no promise of the writer, and rejects the mutation `ignore-overdue-writer`.
