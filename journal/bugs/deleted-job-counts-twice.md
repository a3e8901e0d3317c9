# A deleted job's submission gets a new id and earns receipts again

- **Found by:** a model acting as tester. 0.2.0 and 0.3.0 have the bug.
- **Symptom:** After `job delete`, the same submission runs again, and its workers get receipts for both runs.
- **Cause:** The job id hashes the record version of the program, which changes after its purge.
- **Status:** Open; no fix was attempted. Omitting the version from the hash would change the ids of existing jobs.
- **Tests:** `test_deleted_job_counts_twice` (expected failure).
