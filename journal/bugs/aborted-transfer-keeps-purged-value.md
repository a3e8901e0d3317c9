# An aborted transfer kept values that were later purged

- **Found by** a model acting as tester: a replica compacted a segment during a state transfer and restarted. After a purge, the first transfer's copy of the value stayed in its files.
- **Cause:** an abort erases each page, and the erasure marked the page's segment by the page's first position. That can be the sync marker of a batch, which
  an earlier compaction has removed. The mark was then dropped, and the values became ordinary garbage.
- **Fix:** the abort also marks the page's last position, which belongs to a live entry. The other callers of `erase_extent` pass extents that start with a value,
  or, in recovery, that no compaction has reached.
- **Cost:** 8 bytes per aborted page in one checkpoint. Copies that an earlier release left stay until their segment is compacted.
- **Test:** `an_aborted_transfer_is_erased_after_a_compaction_of_its_segment`. The script of that tester, on real processes, fails without the fix and passes with it.
