# A stored exception with about 47 frames saves a partial text file

This bug is open. No fix was attempted.

- **Found by:** a model acting as tester, on Python 3.11 and 3.12 at recursion depths 44 to 46 and 93 to 95, and not on 3.14.
- **Cause (inferred):** CPython defers deallocations that are nested deeper than 50, so `find_drop_cause` sees no deallocator of a traceback on the stack.
- **Workaround:** Open the file in a `with` statement.
- **Test:** `test_a_text_file_in_a_deep_stored_traceback_is_not_saved`, which is expected to fail.
