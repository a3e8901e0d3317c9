# Balancing moved small groups first, and overshot

- **Found by** a model that reviewed a weakened simulator scenario.
- **Symptom:** a lab's new node received small groups and then the largest one, and kept more than the old node for a day.
- **Cause:** the balancer offered a random group, and a group moves at most once a day.
- **Fix:** it moves the largest group that fits. After three requests without a move, the other groups get their turn: a model acting as tester showed that
  the first version repeated a group whose owner was down for ever (`test_balancer_repeats_unmovable_group`).
- **Cost:** an overloaded node computes the move target of every group, instead of eight, every 4 s.
- **Tests:** `balance_replicas_by_bytes` again counts all owners' shards, as at db20a57, with a group in place of a shard. It passed 21 of 32 seeds before the fix and 128 of 128 after it.
  `move_replicas_to_new_node`, unchanged, passed 28 of 32 and then 127 of 128. In seed 71 the nodes hold 4 and 8 replicas, probably in whole groups of four, which no move can even out.
