# A nested transaction dropped the outer one's writes

- **Found by:** a model, by reading.
- **Symptom:** Files that were written before the inner `with` block were never saved.
- **Cause:** fsspec clears its queue whenever a transaction starts.
- **Fix:** The inner block is a part of the outer transaction.
- **Cost:** A failed inner block fails the whole transaction.
- **Tests:** `test_a_nested_transaction_is_a_part_of_the_outer_one`.
