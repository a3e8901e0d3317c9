# Rolled-back replicas are verified too early

- **Found by** models, by reading and as testers.
- **Causes:** `inherit_checks` passes a verified state to a successor although the compared peers missed the seal. A store from before 0.4.0 has no mount record, so its image is not detected.
- **Open.** One attempt keeps the unverified mark until a quorum's logs exclude a seal, and another marks an upgraded store that predates the boot.
  Neither was merged: they change voting rules, and had neither a full test run nor an independent check.
- **Tests:** `old_disks_skip_check_after_move` and `pre_upgrade_images_lose_write`, expected to fail.
