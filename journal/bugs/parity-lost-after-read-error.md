# A repair during read errors of a parity file dropped that parity

- **Found by** a model that tested 0.5.0: after such a repair, 200 corrupt bytes in the same MiB could not be rebuilt.
- **Cause:** `Stripe::load` returned an empty stripe after any error, and the repair stored it.
- **Fix:** `Stripe::load` returns I/O errors, so no caller replaces a stripe that it has not read. A hole punch then fails, and so does a compaction that would copy a corrupt entry.
- **Cost:** a corrupt record whose parity file stays unreadable is not fetched from another replica. The store is replaced after `repair_grace_ms`, as for an unreadable segment.
- **Tests:** `a_repair_during_errors_of_the_parity_file_keeps_that_parity`, `a_compaction_copies_no_corrupt_entry_while_its_parity_is_unreadable`.
