# A move between the two spellings of a path deleted the files

- **Found by:** a model acting as tester.
- **Symptom:** `mv("lab/ns/a", "lab:ns/a")` returned and left no file. `glob("lab:ns*/a")` found nothing.
- **Cause:** fsspec compares path strings.
- **Fix:** `mv` compares addresses, and `glob` translates the spelling. Normalizing in `_strip_protocol` was rejected: callers
  expect listings in their own spelling.
- **Cost:** None.
- **Tests:** `test_move_between_path_spellings_deletes`, `test_a_pattern_matches_namespaces_in_the_spelling_with_a_colon`.
