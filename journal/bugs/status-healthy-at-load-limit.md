# `status` said `healthy` while every replica refused an owner's puts

- **Found by** a model acting as tester, with small keys under a small quota.
- **Cause:** a node's status covered its disk, but not the load limit per owner.
- **Fix:** the status lists the labs that are past that limit, and `status` reports each as `disk_full`.
- **Cost:** a new field in wire version 4.
- **Test:** `test_status_healthy_at_load_limit`.
