# A transaction saved a part of an open text file

- **Found by:** a model acting as tester.
- **Symptom:** The value lacked the wrapper's buffer, or was a truncated gzip stream.
- **Cause:** The commit closed only the innermost file.
- **Fix:** It closes the wrappers first. It finds text wrappers through the garbage collector, because fsspec creates them without
  the file system.
- **Cost:** A scan of the heap per layer in a transaction that ends with open files.
- **Tests:** `test_a_transaction_saves_all_of_an_open_text_file`.
