# Two restored images from before release 0.4.0 lost a saved write

- **Found by:** A model, as the remainder of [restored disk images](block-snapshots-lose-write.md).
- **Symptom:** Two of a write's three replicas returned to their state from before the upgrade, while its other holders were down. Reads returned the old value.
- **Cause:** Such a store records no mount, so it counted as verified.
- **Fix:** It is unverified if its last segment was changed before the machine's boot. That covers a restored virtual machine, unless its wall clock is set back too.
- **Gap in the first fix:** Another model killed the first start after it had opened the store, which changes that time. The mark is now created before the store is opened
  (`test_interrupted_upgrade_loses_mark`).
- **Cost:** An upgrade from those releases that includes a reboot costs as much as any other reboot.
- **Rejected, not built:** Marking every store without a recorded mount [stalls an ordinary upgrade](upgrade-needs-five-members.md) with two replicas down.
  The time of a mount is in the superblock, which an unprivileged node cannot read.
- **What remains:** An image that is restored without a reboot. Its files and its peers' answers equal those at the first start after the upgrade.
- **Tests:** `test_pre_upgrade_images_lose_write_after_reboot`, which fails on 0.4.0, and `test_pre_upgrade_images_lose_write_without_reboot`, expected to fail.
  They use copies of a 0.2.0 directory as images, and a time namespace as the reboot.
- **Later:** [Every start is unverified](../unverified-starts.md) since release 0.5.0, so no reboot is needed. `test_pre_upgrade_images_lose_write` replaces the three tests.
