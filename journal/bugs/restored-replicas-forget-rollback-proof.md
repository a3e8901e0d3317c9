# Restored replicas that restarted after they learned of a split left their range unavailable

- **Found by** a model that tested 0.5.0: five replicas from before a split each ran briefly without another member. With all nodes up, the range had no quorum, and `repair --force` did nothing.
- **Cause:** applying the succession was durable, but the proof of the rollback in its certificate stayed in memory until a message of a successor arrived.
- **Fix:** the node takes the new incarnation where it applies the succession, and logs it before the successors.
- **Cost:** none.
- **Test:** the scenario `restart_restored_replicas_after_they_learn_of_split`, which failed for 20 of 20 seeds without the fix.
