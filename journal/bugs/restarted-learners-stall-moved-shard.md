# Two learners that restarted at a move stopped the shard

- **Found by:** A model, as the remainder of [past reboots](past-reboots-stall-moved-shard.md).
- **Symptom:** Two replicas were down. Two learners that had once rebooted restarted their processes before they learned of the seal. The shard refused all requests.
- **Cause:** Only their memory recorded that three verified replicas had lacked the seal.
- **Fix:** A learner removes its stored mark once its unsealed log reaches those three. It still verifies the successor of a forced seal, which can have fewer holders.
- **Cost:** None.
- **What remains:** The writer does not wait for that comparison. Two learners that miss it, or whose machines reboot at the seal, are [two unverified stores](power-loss-stalls-minimal-quorum.md).
- **Test:** The scenario `restart_two_rebooted_learners_at_move`, which fails for 8 of 8 seeds without the fix. No test shows it on real processes.
