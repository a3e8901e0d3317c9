# A pool from backups of its data directories served old values as current

- **Found by** a model that tested 0.5.0: a new client read the old value, and the pool was `healthy`.
- **Cause:** only the peers' stores remembered a node's log position, and all of them were restored too.
- **Fix:** the node directory [records it](../older-store-copies.md). After a clean stop the node refuses the backup, and after a crash it takes a new incarnation. Either way the ranges report a possible loss.
- **Cost:** such a pool needs `accept-loss`, even if its backups lack no write. Each batch costs one more `pwrite`, without a sync.
- **Remaining:** if the node directories are restored too, every byte equals that of a run without the later writes, so no fix exists.
- **Tests:** `test_restored_pool_hides_loss`, `test_pool_restored_after_crash_hides_loss`, `a_backup_of_a_running_node_never_keeps_its_incarnation`.
