# A removal briefly reset other labs to tier 0

- **Found by** a model acting as tester: after the removal of a lab without receipts, single puts of other labs failed with "quota exceeded".
- **Cause:** the first counts after a removal replaced all tiers, even the old or empty ones of a standby node, or those of an unfinished scan.
- **Fix:** counts only raise a tier. A scan that started after the removal lowers it to an upper bound, in which each unread requester supplies its maximum.
- **Cost:** a tier that unread requesters could supply stays until they are read. Until then each node requests a tally every 5 s.
- **Test:** the unit tests of `tally/earned_tiers.rs`.
