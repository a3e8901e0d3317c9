# A transaction raised a handled exception again

- **Found by:** a model acting as tester.
- **Symptom:** It saved only the files before the aborted one.
- **Cause:** The aborted writer kept the program's exception as its own failure.
- **Fix:** An aborted writer is only discarded, and a transaction skips a writer whose failure the program has received.
- **Cost:** None.
- **Tests:** `test_a_transaction_skips_an_aborted_file`.
