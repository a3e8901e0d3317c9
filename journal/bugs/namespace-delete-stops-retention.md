# Deleting a namespace stopped its retention

- **Found by:** A model acting as tester.
- **Symptom:** Deleted values stayed readable and charged.
- **Cause:** The deletion cleared the period, and the collectors skipped deleted namespaces.
- **Fix:** The collectors read the period from the version before the deletion. That also covers namespaces that 0.2.0 deleted.
- **Cost:** One read per deleted namespace in each maintenance poll. No format change.
- **Rejected:** Keeping the period in the record would make the deletion need `purge`.
- **Tests:** `test_namespace_delete_stops_retention`, `retention_continues_after_a_user_without_purge_deletes_the_namespace`.
