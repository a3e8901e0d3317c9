# A used store's original below a mount point lost a saved write

- **Found by** a model that tested 0.5.0: three replicas' stores were copied to new disks, and the nodes later started without those mounts. A forced seal gave up a write that three intact disks held.
- **Cause:** copies share the id in `store-id`.
- **Fix:** each start and clean stop raises the store's [generation](../older-store-copies.md), and the node refuses a lower one than it has recorded.
- **Cost:** a data directory from a backup needs `node replace-disk`.
- **Tests:** `test_used_store_below_mount_point`, `the_original_of_a_moved_store_is_refused_after_one_start_from_the_copy`.
