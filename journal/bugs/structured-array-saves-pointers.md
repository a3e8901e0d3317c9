# Python's `put` saved the addresses in a record array

- **Found by:** a model acting as tester.
- **Symptom:** A record array with a text column was saved with 8-byte addresses in place of its strings.
- **Cause:** Only the exact buffer format `O` was refused.
- **Fix:** A format with a pointer type at any depth is refused, also those of ctypes.
- **Cost:** None.
- **Tests:** `test_structured_array_saves_pointers`, `test_a_value_with_pointers_is_refused`.
