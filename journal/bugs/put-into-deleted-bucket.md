# A gateway confirmed writes into a deleted bucket

- **Found by:** A model acting as tester.
- **Symptom:** Every other gateway answered 404 for those objects.
- **Cause:** A client cached a namespace's existence for its whole life.
- **Fix:** It checks again after 5 s. A write before that keeps the namespace; see put-into-deleted-namespace.md.
- **Cost:** One read per namespace and 5 s of use. While the settings are unavailable, calls wait 1 s for it and then continue.
- **Rejected:** Failing on unavailable settings would make every shard depend on one.
- **Tests:** `test_put_into_deleted_bucket`, `a_running_client_notices_a_deletion`.
