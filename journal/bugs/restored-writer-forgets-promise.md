# A restored former writer forgot a promise that still counted

- **Found by:** The `late_promises` model. The simulator then reproduced it; no process-level run was tried.
- **Symptom:** The former writer promises a term, returns from a backup, and verifies its log. Replicas A, B and C then promise and confirm. A returns from a backup,
  and verifies its log with D, E and that writer. These four save a write in a lower term, and the candidate starts its term without it.
- **Cause:** A node of the owner never [confirmed its promise](late-promise-completes-forgotten-term.md).
- **Fix:** Every promise needs a confirmation, except the candidate's own, which ends with its process. A lab with one node is therefore unaffected.
- **Cost:** A former writer that stops between its promise and its confirmation does not count, so that failover needs four replicas.
- **Tests:** The scenario `restore_former_writer_during_campaign` failed in 13 of 60 seeds without the fix, while three replicas and the former writer could start a term.
  The model rejects `SkipWriterConfirmation`.
