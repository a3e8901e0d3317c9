# An outdated lab file of 0.1.0 undid changes to nodes (partly open)

- **Found by** a model acting as tester. Release 0.3.0 has it.
- **Symptom:** `pool publish` accepted an old copy with a higher version. An added node began to drain, and a drained one became active.
- **Cause:** a file of version 1 has no ancestors, and only its users were compared with the published list.
- **Fix:** commands refuse such a file if it lacks a published node, unless forced. No command deletes an entry, so no successor is refused.
- **Open:** a differing weight, address or state resembles the file's own offline change. Refusing it would refuse every such change.
- **Tests:** `test_old_lab_file_omits_node`; `test_old_lab_file_reverts_nodes`, expected to fail.
