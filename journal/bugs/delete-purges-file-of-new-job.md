# A job deletion purged the program of a new job

- **Found by:** A model acting as tester.
- **Symptom:** The new job was accepted, and all its tasks failed.
- **Cause:** Only a saved spec protected a file, and the submission never checked its files again.
- **Fix:** A submission checks its files after saving the spec, and uploads them again if one has changed. A deletion writes a file's
  tombstone, lists the specs again, and purges only if that tombstone is still the latest version. Specs of deleted jobs protect nothing, so
  two concurrent deletions no longer leave their shared file.
- **Cost:** Two reads per file in a submission; one write per file and a second pass over the specs in a deletion.
- **Rejected:** The submitter's check alone leaves the time between the deletion's listing and its purge.
- **Tests:** `test_delete_purges_file_of_new_job`, `interrupted_deletions_show_as_deleted_and_release_their_shared_file`.
