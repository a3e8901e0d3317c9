# Python's file reads had no stale label

- **Found by:** a model acting as tester.
- **Symptom:** `get_file`, `open_reader` and `get_stream` with `allow_stale` looked like fresh reads.
- **Cause:** Only `get` exposed the flag.
- **Fix:** The first two return a `ReadInfo`, and the iterator has `is_stale`.
- **Cost:** None.
- **Tests:** `test_stale_file_read_has_no_label`, `test_every_stale_result_has_a_label`.
