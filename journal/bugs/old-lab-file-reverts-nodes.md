# An outdated lab file of 0.1.0 undid changes to nodes

- **Found by** a model acting as tester. Releases 0.3.0 and, in part, 0.4.0 have it.
- **Symptom:** `pool publish` accepted an old copy with a higher version. An added node began to drain, and a drained one became active.
- **Cause:** a file of version 1 has no ancestors, and only its users were compared with the published list.
- **Fix:** unless forced, commands refuse such a file if it lacks a published node, or gives one another weight, address or state. A retirement is exempt.
- **Cost:** the file's own offline change to a node looks the same, and needs `pool publish --force`, as its changes to users do.
- **Tests:** `test_old_lab_file_omits_node`, `test_old_lab_file_reverts_nodes`, `test_forced_old_lab_file_changes_node`.
