# A deleted job's submission got a new id and earned receipts again

- **Found by:** a model acting as tester. 0.2.0 and 0.3.0 have the bug.
- **Symptom:** After `job delete`, the same submission ran again, and its workers got receipts for both runs.
- **Cause:** The job id hashed the record version, ciphertext hash and key of each uploaded file, which change after its purge.
- **Fix:** The id hashes only those files' names and contents, and is computed before any upload, so a refused submission stores nothing.
  A purge keeps the headers, so a submission also computes the ids of earlier releases from the files' histories, and uses one that has a job.
  One id can now have specifications with different versions. Their write is therefore conditional, and a resubmission pins a missing file again.
- **Rejected:** Changing only the hash would run every job of an earlier release once more.
- **Cost:** One history read per file, and up to 65 header reads. See also [deleted-previous-job-runs-again](deleted-previous-job-runs-again.md).
  A job of `--wrap` without files keeps its id.
- **Tests:** `test_deleted_job_counts_twice`, `deleted_job_is_refused_before_its_files_are_uploaded_again`,
  `resubmission_keeps_the_job_id_and_uploads_a_purged_program_again`.
