# A job stayed completed after its outputs were purged

- **Found by:** A model acting as tester.
- **Symptom:** At the quota, `job delete` purged everything, failed, and left the job `completed`.
- **Cause:** The mark of the deletion was a put, and came last.
- **Fix:** The first write is a conditional purge of the job's queue record, which status and submission read as the mark.
- **Cost:** `job status` lists queue tombstones too.
- **Still open:** Far above the quota, as after the loss of a tier, no header can grow, so the outputs are purged without the mark.
  Refusing the whole deletion there left the lab no command to free that space.
- **Rejected:** A tombstone of the spec needs no `purge` permission, and does not exclude a concurrent resubmission.
- **Tests:** `test_delete_over_quota_stays_completed`, `interrupted_deletions_show_as_deleted_and_release_their_shared_file`.
