# Two `mv --no-clobber` in opposite directions deleted both copies

- **Found by** a model that reviewed the fix of [repeated moves](repeated-move-leaves-sources.md). No release had it.
- **How it showed:** `a/` and `b/` held 200 equal files. `mv --no-clobber a/ b/` and `mv --no-clobber b/ a/` ran together, exited with 0, and deleted all 400 keys.
- **Cause:** A move that found an equal destination deleted its source without a write there. That write is what fails the conditional deletion of a concurrent move of the destination.
- **Fix:** The move saves the destination again, conditional on the compared version. At least one of the two keys then stays.
- **Cost:** One more version per such key. A large value keeps its chunks.
- **Test:** `opposite_moves_without_clobbering_keep_one_of_two_equal_keys`.
