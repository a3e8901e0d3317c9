# A repeated `mv a b` moved the directory `a/`

- **Found by** a model that tested release 0.5.0.
- **How it showed:** With the keys `a`, `a/x` and `b/x`, the repetition that the manual advises replaced `b/x`.
- **Cause:** `mv` selects the directory if the key has no value, and the first run had deleted the key.
- **Fix:** A source that is both a deleted key and a directory is refused without `-r` or a final `/`. Refusing the first command instead would have left no way to move only the key.
- **Test:** `repeated_mv_of_a_key_does_not_move_the_directory_of_that_name`.
