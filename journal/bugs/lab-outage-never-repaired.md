# The replicas of a lab that is down were never replaced

- **Found by** a model acting as tester: with all 36 nodes of one lab down, other labs' shards kept four copies for 400 grace periods.
- **Cause:** an exclusion names one node, so placement selected the same lab's next node. Each needed its own grace period, and the list ended at 32.
- **Fix:** placement puts a lab last once its first three nodes in rendezvous order are excluded. While a replica is down, the members also probe
  the two nodes that would follow it, so the three grace periods run together.
- **Rejected:** skipping a lab once any three of its nodes are excluded. An owner could then avoid any large lab that has three nodes down, and so select its replicas.
- **Wrong guess:** the first version probed only on replicas. The writer asks for suspicions only about nodes that it suspects itself, so 34 of 40 seeds still waited.
- **Cost:** two more probes per replica that is down. Placement differs from 0.2.0 only with three such exclusions. No stored bytes change.
- **Tests:** `test_lab_outage_never_repaired`, the scenario `replace_replica_of_failed_lab` (0 of 12 seeds pass without the fix, 200 of 200 with it) and
  `placement_skips_a_lab_only_if_its_first_three_nodes_are_excluded_and_another_lab_is_free`.
