# A transaction reordered its calls

- **Found by:** a model acting as tester.
- **Symptom:** `copy`, `rm` and a failure lost both keys, and a copy read an old value. Piping 1,000 files took 14 s.
- **Cause:** Writes were deferred and committed serially, while deletions and reads ran at once.
- **Fix:** Deletions are deferred too. Calls commit in order, a file at its `close`, and the changes of one call concurrently (0.3
  s). Existence tests see deferred changes, and other reads of them are refused.
- **Cost:** A program that reads what it has piped in the same transaction gets `InvalidArgumentError`. An early commit was
  rejected, because a failed transaction would have saved files.
- **Tests:** `test_a_transaction_orders_deletions_and_writes`, `test_a_transaction_orders_a_file_by_its_close`,
  `test_a_transaction_refuses_calls_that_would_miss_its_changes`, `test_a_transaction_commits_the_files_of_one_call_concurrently`.
