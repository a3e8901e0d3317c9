# Concurrent downloads into one directory failed

- **Found by:** a model acting as tester.
- **Symptom:** With six `job results -o` commands at a time, 57 of 120 failed with `ENOENT`.
- **Cause:** A command failed if another one had removed a file that it was about to replace.
- **Fix:** A missing file counts as removed. With only that change 7 of 10 test runs still failed, because the read of its ACL had the same race.
- **Cost:** None. A file can still be absent for a moment while another command replaces it.
- **Test:** `test_concurrent_result_downloads_fail`.
