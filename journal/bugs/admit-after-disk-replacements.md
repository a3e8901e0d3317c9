# A lab that was admitted after disk replacements had no quorum

- **Found by:** a model acting as tester.
- **Symptom:** The new lab could not write, and `status` said that it had lost all its writes.
- **Cause:** An admission named each first replica at incarnation 0, so a node with a later disk counted as permanently removed.
- **Fix:** If a first replica has a later incarnation, the sponsors sign `AdmitWithIncarnations`. A sponsor accepts one incarnation that differs from its own view, or a node could block admissions.
- **Rejected:** Selecting only nodes with their first disk fails in a small or old pool. Treating 0 as a wildcard lets an emptied disk vote.
- **Cost:** Version 3 of the data directory, `pool.updates`, proof files and snapshot exports. A lab that is already affected still needs `jesper repair --force`.
- **Tests:** `test_admit_after_disk_replacements`, `an_admitted_lab_starts_on_the_current_incarnations`.
