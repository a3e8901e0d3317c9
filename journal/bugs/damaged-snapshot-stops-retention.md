# One snapshot with a lost chunk stopped retention

- **Found by:** A model acting as tester saw it once, and another model reproduced it.
- **Symptom:** `gc` failed at the first namespace that the snapshot covers, without naming the snapshot, and removed nothing there
  or in later namespaces.
- **Cause:** Any error of a snapshot read ended the pass and the command.
- **Fix:** The pass spares the keys of the lost blocks, removes the other versions, and then fails with the snapshot's name. `gc`
  continues with the other namespaces. If the snapshot's index is lost, it can list any key, so its namespaces keep all versions
  until it is deleted.
- **Cost:** None.
- **Tests:** `crates/jesper/tests/cli/retention/purge.rs`.
