# A forwarded `__exit__` saved a partial text file

- **Found by:** a model acting as tester.
- **Symptom:** A proxy passed its block's exception to the `__exit__` of a text wrapper, and the file was saved.
- **Cause:** That native method has no frame, so the call was taken for the program's own `close`.
- **Fix:** The caller's bytecode shows whether an `__exit__` is passing variables to another `__exit__`.
- **Cost:** None known. A call through an alias or `getattr`, or under `-X no_debug_ranges`, is not recognized.
- **Tests:** `test_a_forwarded_exception_discards_a_text_file`.
