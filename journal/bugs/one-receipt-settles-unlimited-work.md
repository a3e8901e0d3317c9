# One receipt settled unlimited work

- **Found by:** models that read the code. A test confirmed it.
- **Symptom:** A requester that leased different programs under the id of one accepted task was never declined.
- **Cause:** A worker checked only that a sampled task has a receipt. A job id is a keyed hash, so it cannot check that a program belongs to it.
- **Fix:** A worker uses a receipt once. It settles the batches that have sampled the same definition and input by then, which covers an honest
  task's repeated attempts. Later runs of that work are not sampled, so a late duplicate blocks no batch. The worker remembers 65,536 receipts per requester,
  and treats older ones as used. Their order comes from the requester's request ids, and no clock of the worker matters.
- **Rejected:** Requiring that the receipt credits the worker declines `--verify all`, and requiring its output digest declines jobs whose validator
  rejects some outputs. Ids that prove each task's definition would not cover earlier releases' jobs, or repeated runs of a random program.
- **Cost:** About 8 bytes of memory per result, up to about 20 MB per requester. A batch that holds only repetitions of settled work, such as one
  long task after an accepted loss of its receipt, stays unsettled for 24 hours.
- **What stays:** One side must go first, so a requester without receipts gets 1,024 tasks per node and day. A sample decides for 32 results.
  See also `receipt-for-another-lab-settles-batch.md`.
- **Tests:** `one_receipt_settles_unlimited_work`, and the unit tests in `worker/credit.rs`.
