# Three replicas and the writer cannot always open a term

- **Found by** the simulator, in runs with the smallest quorums.
- **After an unfinished failover**, no safe rule exists. Replicas 1 to 3 and the old writer are up, and replica 1 has promised a later term to node X. Nobody can tell that from a run in which
  X got promises from replicas 1, 2, 4 and 5, and saved a write on itself, 4, 5 and 2, which now lies about it. A new term would lose that write. The scenario `use_deposed_writer` is such a run, and
  loses the write when the simulator disables the owner's promise. A read of a key in flight cannot exclude such a write either.
- **In a lab's first term**, no head has a signer whose promise could replace the fourth replica's. Two rules were examined by reading, and neither was built:

  | Rule | Problem |
  |---|---|
  | Three replicas and every node of the owner promise | Unsafe. A node that has missed its own retirement and its replacement each see all nodes, and their quorums can share only the liar. |
  | The first node of the lab's admission counts as the signer of the empty log | It adds a quorum, so forced seals, possible losses and unverified stores would all have to count that node. Two admissions of one lab can also name different nodes. |

- **Now a condition:** Since the [read barrier](../read-barrier.md), every term needs four replicas.
- **Tests:** `test_three_replicas_open_no_first_term` and the scenario `complete_unfinished_failover`.
