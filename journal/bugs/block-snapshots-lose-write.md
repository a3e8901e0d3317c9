# Two restored disk images lost a saved write

- **Found by:** A model, as the remainder of [two rollbacks](two-rollbacks-lose-write.md).
- **Symptom:** Two of a write's three replicas started from older ext4 images while its other holders were down. Reads returned the old value,
  also after those returned.
- **Cause:** An image keeps the change times, so the stores counted as verified.
- **Fix:** Restoring an image needs a new mount or a reboot. A store records the kernel's identifiers of both, and is unverified when they change (`store_mount.rs`).
- **Cost:** Every reboot makes a store unverified. With two of them among four running members, a shard waits until a fifth has been up,
  which only a torn write caused before. A rebooted full replica does not vote until it has caught up, and a node that has ever rebooted compares logs for each shard that it joins.
  The simulator's power losses do not set this mark. Version 4 of the data directory.
- **Failed attempt:** Treating every start as unverified also stalls a minimal quorum after two restarts of a process.
- **Rejected:** The mount id, which changes at each start under systemd's sandbox or in a container.
- **What remains:** A rollback that changes no such identifier, as on ZFS or an NFS server (`test_rollbacks_without_new_mount_lose_write`). Let A and B be restored, C and D have missed the write, and the others be down.
  All that the four can read is as in a run without the write, in which two processes restarted and the four must answer.
- **Tests:** `test_block_snapshots_lose_write`, which fails on release 0.3.0, `test_remounted_pool_serves_with_one_replica_down` and
  `reboot_or_new_mount_makes_the_store_unverified_once`. Only ext4 was tried, and no real reboot.
- **Changed test:** The first one unmounted both disks to copy them, and then required a write from that minimal quorum, which is the cost above. It now freezes them instead.
- **Later:** [Every start is unverified](../unverified-starts.md) since release 0.5.0, which replaces this detection and fixes what remained.
