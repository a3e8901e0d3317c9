# A lying requester gets work without receipts

This bug is open. Models found it by reading the code, and a test confirms it.

- **Symptom:** A requester without receipts gets 1,024 tasks per node, again after 24 hours or a restart. A receipt that credits another lab settles
  a batch. A requester that leases different programs under the id of one accepted task is never declined.
- **Cause:** A worker delivers first, and later checks only that a sampled task has a receipt. A job id is a keyed hash, so it cannot check
  that a program belongs to it.
- **Why the first part stays:** Without a trusted third party one side must go first, so a new requester needs some credit. Without an expiry, cancelled
  jobs would exclude an honest lab for ever. A requester cannot cause a worker's restart.
- **Designs that fail, none of which was built:**
  - Requiring that the receipt credits the worker declines honest requesters: half of all runs under `--verify all` are reruns.
  - Requiring the worker's own output digest declines jobs whose validator rejects some outputs. A liar can also print a constant, and return its results in the log.
  - Letting a receipt settle only once, or only if it is new, counts the repeated attempts of an accepted task as unpaid, and one receipt still pays every node.
- **Needs a new feature:** Job ids that commit to each task's definition with a proof, and signed acknowledgements of reruns.
- **Test:** `one_receipt_settles_unlimited_work`, which is expected to fail.
