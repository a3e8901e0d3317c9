# The generic file system's `rm` expanded no pattern

- **Found by:** a model acting as tester.
- **Symptom:** `rm("jesper://.../*.t")` deleted nothing.
- **Cause:** The first fix of `bracket-path-deletes-other-array` made `_rm` literal for every caller.
- **Fix:** It is literal only for zarr and mappers.
- **Cost:** It inspects the call stack.
- **Tests:** `test_the_coroutine_rm_expands_patterns`.
