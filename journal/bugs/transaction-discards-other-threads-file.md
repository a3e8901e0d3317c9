# A transaction discarded another thread's file

- **Found by:** a model acting as tester.
- **Symptom:** `to_csv` returned, and its file was never saved.
- **Cause:** fsspec shares an asynchronous file system's instance, and so its transaction, between threads.
- **Fix:** Each thread gets its own instance, and the instances share connections. A context variable was rejected, because
  pyarrow's worker threads would leave their caller's transaction.
- **Cost:** A thread that is given the object still joins its transaction, as in fsspec's other file systems.
- **Tests:** `test_transaction_discards_other_threads_file`,
  `test_a_transaction_includes_only_the_threads_that_use_its_instance`.
