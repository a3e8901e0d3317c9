# A copied tally replaces a complete count with an incomplete one

- **Found by:** A review of the code. No run showed it, and no release has it.
- **Symptom:** A requested tally omits receipts that were saved before the request, and names no unread shard.
- **Cause:** A directory node adopted any peer's entry with a higher total, also between a requester's scan and the report. The peer can have
  missed one shard and counted newer receipts in another.
- **Fix:** After a requested scan, an entry yields only to one whose cursor is as far in every key range. A node that has just started still adopts any higher total.
- **Test:** `copy_that_lacks_a_range_does_not_replace_a_reported_count`.
