# A node with a new disk applies lower tiers to other labs (open)

- **Found by** a model that read the code of [the fix for the node's own lab](new-disk-reports-false-quota.md).
- **Symptom:** a lab's only node gets a new disk while the receipts for another lab's tier are unreadable. It declines that lab's job above the base limit, which stays
  queued if no other node can run it. It also reports a full disk to that lab, once the data exceeds the load limit of the base tier. Nothing is lost.
- **Cause:** only the receipts prove a tier, and no other node of the lab has counted them.
- **Rejected, by reasoning only:**
  - Applying the highest possible tier meanwhile. The node cannot tell this state from one in which the lab has earned nothing, so a lying lab could fill its disk for good.
  - Asking other labs for their tiers. Nodes of 0.4.0 answer only their own lab, and every lab must count receipts itself.
- **Tests:** `test_new_disk_declines_job_of_higher_tier` and `test_new_disk_refuses_data_of_higher_tier`, both expected to fail. Both pass with `--control`.
