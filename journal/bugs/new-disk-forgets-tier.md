# A directory node with a new disk enforced tier 0

- **Found by** a model acting as tester: while a requester's receipts were unreadable, the node refused its lab's puts with "quota exceeded".
- **Cause:** it polled only the first directory node, which was itself, so it enforced the lower bound of its own recount.
- **Fix:** directory nodes adopt each other's tiers with the new request `GetEarnedTiers`. `job submit` also uses the earned tier if its tally is incomplete.
  Open: if no other directory node of the lab runs, the lower bound is still enforced until the receipts are read. Other labs' tiers are claimed totals, which no lab trusts.
- **Cost:** two small calls per directory node every 5 s.
- **Test:** `new_disk_learns_tiers_from_its_lab_while_receipts_are_unreadable`.
- **Follow-up:** [the lower bound is no longer reported as the tier](new-disk-reports-false-quota.md).
