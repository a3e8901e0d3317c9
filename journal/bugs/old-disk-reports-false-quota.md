# A node with an old disk gave a false "quota exceeded"

- **Found by** a model acting as tester, as a sibling of [the same fault with a new disk](new-disk-reports-false-quota.md).
- **Symptom:** a lab's only node restarted from a backup that predates the lab's tier. Puts got a final refusal until its next background scan.
- **Cause:** the backup's cache files made its tiers count as known.
- **Fix:** a node with an unverified store refuses puts above its cached quota as unavailable. A directory node's own recount ends that state, and on other nodes an answered poll.
- **Rejected, by reading:** treating it as a new disk. Every reboot makes a store unverified, and a directory node would then withhold earned tiers while receipts are unreadable.
- **Cost:** each directory node updates its tally once after a reboot, and every 5 s while unread receipts could raise its lab's tier. A lab that really is above its quota gets "unavailable" meanwhile.
- **Limit:** a second restart before the recount, or a poll of a directory node that is also restored, still leaves the old tier until the next scan.
- **Test:** `test_old_disk_reports_false_quota`.
