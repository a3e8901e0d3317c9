# `pipe`, `put` and `copy` ignored an fsspec transaction

- **Found by:** a model acting as tester.
- **Symptom:** A failed transaction had replaced files.
- **Cause:** Only `open` checked for a transaction.
- **Fix:** These calls and `mv` upload at once and commit at the end of the transaction.
- **Failed attempt:** The first fix let an upload that continued after Ctrl-C commit once its transaction had ended. A context
  variable now ties it to that transaction (`test_an_upload_that_outlives_its_failed_transaction_is_not_saved`).
- **Cost:** See `transaction-deletes-before-copy.md`.
- **Tests:** `test_transaction_saves_files_early`, `test_a_transaction_defers_every_kind_of_write`.
