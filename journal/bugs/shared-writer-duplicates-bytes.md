# A writer that threads shared dropped and duplicated writes

- **Found by:** a model acting as tester.
- **Symptom:** The saved value lacked 4,860 of 40,000 rows and repeated 9,443.
- **Cause:** The buffer was cleared after a wait that released the GIL.
- **Fix:** `write` and `close` hold a lock, and the buffer is replaced before it is sent.
- **Cost:** A lock per call.
- **Tests:** `test_shared_writer_duplicates_bytes`, `test_threads_share_a_writer`.
