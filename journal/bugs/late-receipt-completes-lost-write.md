# A late receipt can save a write that a restored replica has already lost (open)

- **Found by:** The `late_promises` model. It is not reproduced on the code: a scenario of these steps passed 8 seeds, but never saved the write.
- **Trace:** The writer and replicas A and B receipt a write. A returns from a backup, and verifies its log with C, D and E. C then receipts the write, which saves it.
  C returns from a backup too, and verifies its log with A, D and E. These four can start a term without the write.
- **Cause:** The comparison assumes that a receipted write already has its three other holders. So does `old_disks`, which starts from a saved write.
- **Why it is open:** No fix was built. The model passes if A's receipt stops counting at the rollback, which the writer cannot observe.
- **Test:** `late_receipt_loses_a_write_with_two_restored_replicas` requires the violation.
