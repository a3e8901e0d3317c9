# A replica kept a purged value if its segment did not open

- **Found by** a model that tested 0.5.0: `open` of an old segment failed for 7 s during a purge. The value was still on that disk 90 s later.
- **Cause:** the error [counted as damage](open-error-discards-store.md), which ended the purge's walk. The record's repair then could not write in place, and relocated it, which hid the value from all purges.
- **Fix:** the walk is repeated, and an I/O error postpones a repair instead of causing a relocation.
- **Cost:** the erasure waits for the end of the errors.
- **Tests:** `a_purge_erases_the_value_in_a_segment_that_did_not_open`, `errors_of_any_calls_of_a_purge_only_delay_its_erasure`, `errors_during_the_repair_of_a_record_cause_no_relocation`.
