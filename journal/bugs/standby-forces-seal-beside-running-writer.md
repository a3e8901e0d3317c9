# A standby forced seals while the writer was serving

- **Found by:** A model acting as tester. It was a regression from the [repair without the last writer](repair-waits-for-last-writer.md).
- **Symptom:** With three remaining replicas, a failed link between two nodes of the owner caused possible losses, and an intact range refused reads.
- **Cause:** Only the candidate's own failure detector decided that the writer was down.
- **Fix:** Each of the three replicas probes the writers that it knows, and reports those that it reaches. The candidate waits for every such writer.
- **Cost:** One more field in a report. A writer that only some replicas reach blocks the repair until it is stopped or retired.
- **Tests:** `test_standby_forces_seal_beside_running_writer`, and the scenario `disconnect_standby_from_writer_of_three_replicas`.
