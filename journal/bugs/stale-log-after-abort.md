# A task that succeeded after a resubmission kept the log of its failure

- **Found by:** A model, by reading the code.
- **Symptom:** `job logs` showed an error for an accepted task.
- **Cause:** A resubmission cleared only the logs of tasks with a failure record, and a job can end between the two writes.
- **Fix:** It clears the log of each task without a receipt.
- **Cost:** A resubmission lists the receipts.
- **Tests:** `resubmission_clears_a_log_without_a_failure_record`.
