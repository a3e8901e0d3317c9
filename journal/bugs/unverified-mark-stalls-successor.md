# Rebooted replicas stall a shard's successor

- **Found by:** A model, as the tester of [the fix for restored replicas](old-disks-skip-check-after-move.md) (357337b). Release 0.4.0 passes all three cases.
- **Symptom:** The range refuses requests with "the node is catching up". No write is lost.
  - Three replicas are destroyed and retired, two of their labs stay offline, and the two survivors have rebooted. The successor of the forced seal stalls, and `repair --force` does not help.
    Starting or retiring the stopped new replicas ends it.
  - Two replicas are retired, and two of the other three reboot together. Later, a replacement node pauses at the seal of a move. The shard stalls until that node returns.
  - Two replicas are down, and two others reboot during a fork. After `evidence resume`, the shard serves requests until its next split or process restart. A fifth member ends it.
- **Cause:** In `shard/rejoin.rs`, a replica keeps its unverified mark until it has compared three verified members or any four, and passes the mark to the successor.
  In these cases too few members are up for that comparison, so two members of the successor are unverified.
- **Open.** No fix has been attempted. The stalls are a cost of 357337b, which is kept because the bug that it fixes loses a saved write.
- **Tests:** `test_rebooted_survivors_stall_forced_seal` and `test_past_reboot_stalls_repair`, expected to fail. The third case ended with the
  [read barrier](../read-barrier.md): a resumption now needs four replicas, and with the owner those verify each other's logs.
