# A snapshot's fsspec view omitted a deleted namespace

- **Found by:** a model acting as tester.
- **Symptom:** `find` and `glob` were incomplete.
- **Cause:** The view listed the current namespaces.
- **Fix:** It lists the namespaces that have a key in the snapshot.
- **Cost:** A namespace that was empty in the snapshot is not listed.
- **Tests:** `test_snapshot_view_omits_deleted_namespace`.
