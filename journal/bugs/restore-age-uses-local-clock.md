# `restore --before AGE` counted from a wrong local clock

- **Found by:** a model acting as tester.
- **Symptom:** On a client whose clock was 280 s fast, `--before 4min` undid nothing of the last four minutes, and exited with 0.
- **Cause:** The command converted the age to a time before it knew the pool's time.
- **Fix:** The time is shifted by the offset from the replicas' median clock, if that is 10 s or more.
- **Cost:** Five status requests per restoration with an age.
- **Test:** `test_restore_age_uses_local_clock`.
