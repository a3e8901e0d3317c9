# In a transaction, a pattern skipped a file that `open` wrote

- **Found by:** a model acting as tester.
- **Cause:** `copy`, `mv` and `rm` checked only the matches in the listing, which lacks such a file. For the same reason, its name
  `run[1]` was a pattern, so `rm` deleted `run1`.
- **Fix:** A pattern that selects an opened file is refused, as its directory is. The name of an opened file is no pattern.
- **Tests:** `test_a_pattern_skips_no_file_that_its_transaction_opened`, `test_a_name_that_a_transaction_opened_is_no_pattern`.
