# A stored exception with about 47 frames saves a partial text file

This bug is fixed on Debian's Python 3.11, and open on 3.12.

- **Found by:** a model acting as tester, on Python 3.11 and 3.12 at recursion depths 44 to 46 and 93 to 95, and not on 3.14.
- **Cause:** CPython postpones deallocations that are nested deeper than 50, so `find_drop_cause` sees no deallocator of a traceback on the stack.
- **Fix:** A deallocation below `_PyTrash_end` counts as that of a traceback. conda-forge's 3.12 inlines that function, so the fix has no effect there. 3.13 is untested.
- **Cost:** An unclosed file about 50 levels deep in any dropped structure can give a warning instead of being saved.
- **Workaround:** Open the file in a `with` statement.
- **Test:** `test_a_text_file_in_a_deep_stored_traceback_is_not_saved`, which is expected to fail on 3.12 and 3.13.
