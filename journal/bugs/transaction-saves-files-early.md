# `pipe`, `put` and `copy` ignored an fsspec transaction

- **Found by:** a model acting as tester.
- **Symptom:** A failed transaction had replaced files.
- **Cause:** Only `open` checked for a transaction.
- **Fix:** These calls and `mv` upload at once and commit at the end of the transaction.
- **Cost:** The chunks of a large `put` or `copy` in a failed transaction stay until the collector removes them.
- **Tests:** `test_transaction_saves_files_early`, `test_a_transaction_defers_every_kind_of_write`.
