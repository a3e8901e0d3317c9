# A process that was forked in a transaction saved nothing

- **Found by:** a model acting as tester.
- **Symptom:** The workers' `pipe` calls returned, and their files were absent.
- **Cause:** They joined a copy of the transaction that nobody completed.
- **Fix:** A transaction is active only in the process that started it.
- **Cost:** A failed transaction does not undo its workers' writes.
- **Tests:** `test_a_forked_process_is_outside_the_transaction`.
