# A standby forced seals while the writer was serving

- **Found by:** A model acting as tester. It was a regression from the [repair without the last writer](repair-waits-for-last-writer.md).
- **Symptom:** With three remaining replicas, a failed link between two nodes of the owner caused possible losses, and an intact range refused reads.
- **Cause:** Only the candidate's own failure detector decided that the writer was down.
- **Fix:** Each of the three replicas probes the writers that it knows, and reports those that it reaches. The candidate waits for every such writer.
- **Cost:** One more field in a report. A writer that only some replicas reach blocks the repair until it is stopped or retired.
- **Tests:** `test_standby_forces_seal_beside_running_writer`, and the scenario `disconnect_standby_from_writer_of_three_replicas`.
- **Model:** In `overdue_writers`, a writer is never overdue if an honest replica has always known and reached it, even with one liar. Three mutations fail.
  An outdated report can still make a writer overdue after its link has healed. `possible_loss` allows the seal at any time, so it covers that.
- **Open:** A lying replica can list a stopped writer as reachable, which blocks the repair until that writer returns or is retired.
  Only the model shows it, in `lying_replica_blocks_repair_without_writer`. Accepting two reports would excuse a writer that the third replica reaches.
  It would not end the stall either: the same liar can withhold its promise, and a forced seal needs that of every remaining replica. Two promises cannot suffice,
  because a silent third replica may be honest, and the only remaining holder of a saved write.
