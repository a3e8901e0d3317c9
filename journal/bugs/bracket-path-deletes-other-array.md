# A zarr write to `run[1]` deleted the chunks of `run1`

- **Found by:** a model acting as tester.
- **Symptom:** One array lost its chunks, and the other kept old values.
- **Cause:** `_rm` expanded zarr's literal keys as patterns.
- **Fix:** A name that exists is literal. So is every name that zarr passes, because it also deletes names that do not exist yet.
- **Failed attempt:** See `generic-rm-expands-no-pattern.md`.
- **Cost:** A pattern costs up to two more reads.
- **Tests:** `test_bracket_path_deletes_other_array`, `test_an_existing_name_is_not_a_pattern`,
  `test_a_new_array_with_pattern_characters_deletes_no_other_array`.
