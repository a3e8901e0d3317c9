# Suspended retention of a deleted namespace did not resume

- **Found by** a model acting as tester. After an accepted loss, `namespace retention` exited with 3, so the owner had to create the namespace again.
- **Cause:** only an existing namespace's record could hold a period.
- **Fix:** `namespace retention` also changes the period of a namespace that was deleted with one. It is one write, and the namespace stays deleted.
- **Cost:** two new valid forms of a `_namespaces` record, in version 4 of the data directory and the wire protocol.
- **Rejected:** creating and deleting the namespace in one command. The second write could undo a concurrent creation.
- **Tests:** `suspended_retention_of_a_deleted_namespace_resumes_when_its_period_is_set`, `test_deleted_namespace_refuses_retention`.
