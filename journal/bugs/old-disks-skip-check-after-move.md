# A restored replica that verified a sealed shard skipped the check of its successor

- **Found by:** A model, by reading `inherit_checks`.
- **Symptom:** Two of a write's three replicas returned from backups that predate a move, while its other holders were down. Reads returned the old value.
- **Cause:** A successor inherited the parent's verification, although its members differ. That verification could end without any member that knew the successor:
  the other replicas were retired, or a replaced one held the seal without its certificate. By reading, a fork or a later promise had the same effect.
- **Fix:** The replica joins the parent's quorums as before. It keeps the stored mark, and passes it on, until an unsealed log of its own reaches those of three verified members or of any four.
  Those include a holder of any certified seal. A replica that has compared fewer members reports itself as unverified. No format changes.
- **Rejected:** Marking only the successors of a seal in the tail. With retired replicas, no such seal is visible.
- **Cost:** A replica that reboots during a seal, or beside retired replicas or a fork, compares once more in the successor. Until then it asks silent members every 400 ms.
- **Failed reproductions:** A restored replica's receipt in the certificate of a seal proves its rollback. The tests keep the replicas out of such certificates.
- **Tests:** `test_old_disks_skip_check_after_move` fails in 3 of 3 runs on 0.4.0. The scenario `restore_two_replicas_beside_uncertified_seal` fails for 5 of 16 seeds without the fix.
  The model `old_disks` checks that a full comparison finds every saved seal, and a smaller one does not. It does not model the successor.
- **Failed attempt:** The first version counted a state with a promise that cannot be restored. A liar then named a writer that never answers, so a rebooted replica
  reported itself as unverified while another was down, and the next reboot stalled the shard. A model found that in review. Both comparisons now treat that sender as silent.
  The scenario `reboot_replicas_in_turn_beside_invented_writer` fails for 8 of 8 seeds with the first version.
