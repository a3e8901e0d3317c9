# An environment archive kept workers from starting again

- **Found by:** A model acting as tester.
- **Symptom:** Nodes exited at every start with "Permission denied".
- **Cause:** A pre-POSIX directory entry got its read-only mode, and a failed removal of the scratch directory was fatal.
- **Fix:** No directory gets its archived mode. At its start a node restores the permissions of leftover directories, and only
  logs a failed removal.
- **Cost:** None.
- **Tests:** `test_environment_blocks_node_restart`.
