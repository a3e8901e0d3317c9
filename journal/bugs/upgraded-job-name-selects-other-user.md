# The name of a job of 0.1.0 selected another user's job

- **Found by** a model acting as tester.
- **Symptom:** under 0.1.0 alice and then bob submitted a job named `wrap`. After the upgrade, alice's `job results wrap` printed bob's output.
- **Cause:** 0.1.0 saves no name records. The fallback took the lab's last job with that name, and so did the lab's name record once anyone had used the name again.
- **Fix:** if the user has no name record, the authors in the history of each such job's queue record show which one the user has queued last. The summary's author cannot, because the scheduler rewrites it.
- **Cost:** resolving another user's name reads all summaries, and one history per job with that name.
- **Limit:** 0.1.0 records neither the name of a key that it has rotated, nor a submission that found its job finished. The lab's last job then applies.
- **Test:** `name_without_a_record_means_the_last_submission_of_the_same_user` in `crates/jesper/tests/cli/jobs/result_identity.rs` deletes the name records.
  The tester's script, with the binary of 0.1.0, passes too.
