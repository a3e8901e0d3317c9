# Balancing moved small groups first, and overshot

- **Found by** a model that reviewed a weakened simulator scenario.
- **Symptom:** a lab's new node received small groups and then the largest one, and kept more than the old node for a day.
- **Cause:** the balancer offered a random group, and a group moves at most once a day.
- **Fix:** it moves the largest group that fits. After three requests without a move, the other groups get their turn: a model acting as tester showed that
  the first version repeated a group whose owner was down for ever (`test_balancer_repeats_unmovable_group`).
- **Cost:** an overloaded node computes the move target of every group, instead of eight, every 4 s.
- **Tests:** `balance_replicas_by_bytes` again counts all owners' shards, as at db20a57, with a group in place of a shard. It passed 21 of 32 seeds before the fix and 128 of 128 after it.
  `move_replicas_to_new_node`, unchanged, passed 28 of 32 and then 127 of 128.
- **The remaining failures were the scenario's.** In 4 of 200 seeds the old node held one group of eight shards and four single shards, so its limit of 3 on the difference was unreachable.
  The limit is now 3 or the least difference that whole groups allow, whichever is larger. It passes 400 of 400 seeds, and fails 36 of 60 if the smallest group moves first.
