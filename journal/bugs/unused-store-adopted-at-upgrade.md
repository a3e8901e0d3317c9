# The first start after an upgrade adopted the unused store below a mount point

- **Found by** a model that tested 0.5.0: three replicas of 0.4.1 ran on copies of their new stores, and first started without those disks after the upgrade. A saved write was lost.
- **Cause:** without `store-id`, which 0.4.1 did not write, any store was adopted.
- **Fix:** without `store-id`, a node refuses a store of format 4 or lower that has no log.
- **Cost:** a node that such a release added and that never ran needs `node replace-disk`.
- **Test:** `test_unused_store_adopted_at_upgrade`.
