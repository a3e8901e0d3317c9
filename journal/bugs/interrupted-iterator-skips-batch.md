# A Python iterator skipped a batch after Ctrl-C

- **Found by:** a model acting as tester.
- **Symptom:** `list` and `get_stream` ended normally with a gap, and the cursor of a watch moved past changes that it never
  yielded.
- **Cause:** The native call returned the batch, and the pending signal handler raised before Python stored it. `popleft` had
  the same window for one item, which is a whole chunk in `get_stream`.
- **Fix:** The native call appends the batch to the iterator's deque. An item leaves by indexing and `del`, after which CPython
  runs no handler before the return.
- **Cost:** None.
- **Tests:** `test_interrupted_iterator_skips_batch`,
  `test_an_interrupted_iterator_loses_no_item`.
