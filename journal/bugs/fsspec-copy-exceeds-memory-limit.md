# An fsspec copy ignored the limit on bytes in flight

- **Found by:** a model acting as tester.
- **Symptom:** A copy of 100 values of 32 MiB grew by over 640 MiB.
- **Cause:** Streams took no permit from the client's limiter.
- **Fix:** Copies and `get_file` take a permit for their size. The same copy grew by 237 MiB.
- **Cost:** Fewer large transfers run at once.
- **Tests:** `test_fsspec_copy_exceeds_memory_limit`.
