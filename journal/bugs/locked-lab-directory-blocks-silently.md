# A lab command waited for its directory without a message or a timeout

- **Found by:** a model, by reading.
- **Symptom:** Behind a suspended command, every other one hung.
- **Cause:** The lock call blocked.
- **Fix:** The command names the lock after 2 s, and fails after 10 minutes. The related lead, exit code 4 at once on "overloaded; retry", no longer exists by reading: `call_until_admitted` repeats membership requests and publications.
- **Cost:** None.
- **Tests:** `test_locked_lab_directory_blocks_silently`, which does not wait for the timeout.
