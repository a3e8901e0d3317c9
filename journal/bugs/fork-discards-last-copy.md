# Evidence of a fork discarded a shard's last copy

- **Found by:** A model, as the remainder of [the survivor's tail](survivor-discards-saved-writes.md). It was shown only in the simulator.
- **Symptom:** A replica missed a split, the other four lost their disks, and the owner forked that term. The repair continued from an empty range.
- **Cause:** An ancestor's head without a certificate can be on an unsaved branch, and no transfer extends such a head. The replica therefore discarded
  its whole copy when the evidence arrived, certified writes included.
- **Fix:** The copy stays, like one that a later term may have abandoned. After a failed fetch, the next transfer starts from an empty state, and replaces
  the copy only when it is complete.
- **Failed attempt:** That alone stalled the repair in 48 of 48 seeds if two remaining replicas held different branches. A replica now also gives up
  its branch for a valid forced seal that another replica holds on a head with the same counter, and a candidate drops an index on a branch that was not selected.
- **Cost:** A replica on an unsaved branch needs the space for two copies during that transfer. If it is the last one, the repair continues from its
  branch, as a possible loss. No rule for the validity of a seal changed, so only the simulator checks this.
- **Tests:** The scenarios `fork_term_of_last_copy`, `replace_forked_tail_after_split` and `repair_from_two_forked_tails`, 300 seeds each.
