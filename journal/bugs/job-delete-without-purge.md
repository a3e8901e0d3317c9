# A user without purge destroyed job results

- **Found by:** A model acting as tester.
- **Symptom:** A user with `read,jobs` ran `job delete` on the job of another user.
- **Cause:** Nodes required only `jobs` for every operation in the job namespaces.
- **Fix:** A purge there also needs `purge`. The deletion's first write is a purge, so a refused one changes nothing.
- **Cost:** Users who delete jobs need that permission.
- **Rejected:** A check in the command would leave the library's `purge` open.
- **Tests:** `test_job_delete_without_purge`, `job_deletion_needs_the_purge_permission`.
