# A transfer that was interrupted among its term heads started again

- **Found by:** A model, by reading `start_import`. A unit test then showed it.
- **Symptom:** The resumed transfer failed with `InvalidTermHeads`, and the receiver freed all that it had copied. No stored data was lost.
- **Cause:** Every transfer sends all term heads, but the import kept those of the interrupted one, so they were not ascending.
- **Fix:** A resumed import starts without term heads.
- **Cost:** None.
- **Test:** `a_transfer_resumes_after_any_page_of_term_heads`.

A second lead by reading is no bug. `reclaimed_position` is 0 after a restart, which only makes `has_shrinking_import_space` stricter, until the first
background step without reclaimable garbage: `a_store_that_restarts_past_its_disk_limit_accepts_a_shrinking_import`. Starting at the log's end would
instead let each restart exceed the disk limit by another reserve.
