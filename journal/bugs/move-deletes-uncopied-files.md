# A move deleted values that it had not copied

- **Found by:** a model acting as tester.
- **Symptom:** Files were lost in a move into their own directory, and when they were written during the move.
- **Cause:** fsspec's `mv` expands the source again for the deletion, which is unconditional.
- **Fix:** `mv` plans its pairs once, refuses a destination that is another source or destination, and deletes each source only
  if it still has the copied version. Directory markers move too.
- **Cost:** One more read per file.
- **Tests:** `test_move_deletes_uncopied_files`, `test_a_move_includes_markers_and_listed_directories`,
  `test_a_move_overwrites_none_of_its_own_files`.
