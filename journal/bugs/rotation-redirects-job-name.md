# After `user rotate`, a job name selected another user's job

- **Found by** a model acting as tester: `job delete wrap` purged the results of another user.
- **Cause:** name records are per key, so the lookup fell back to the lab's last job.
- **Fix:** the lookup first reads the records of the revoked keys that had the user's name, and takes the newest. Records of 0.3.0 work unchanged.
- **Cost:** a membership refresh, and one read per former key, if the current key has not submitted the name.
- **Test:** `name_means_the_last_submission_of_the_same_user`.
