# A membership refresh asked only each lab's first three nodes

- **Found by:** a model acting as tester.
- **Symptom:** Recovery from `root.toml` and `pool.toml` failed although later founding nodes ran.
- **Cause:** The refresh asked one directory node per lab, and no other node.
- **Fix:** It asks a lab's other nodes after a connection failure, and further nodes every 0.5 s while too few labs have responded.
- **Cost:** A client without a network dials every node of the pool, until its timeout.
- **Tests:** `test_recovery_ignores_founding_nodes`, `a_refresh_reaches_nodes_other_than_the_directory_nodes`.
