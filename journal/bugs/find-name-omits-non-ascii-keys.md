# `find --name` omitted non-ASCII keys

- **Found by:** a model that tested 0.5.0.
- **Symptom:** `10?m.tif` and `10[µm]m.tif` did not match `10µm.tif`.
- **Cause:** globset compiles a pattern to a regular expression over bytes.
- **Fix:** The expression is converted to one over characters. An invalid UTF-8 sequence in a key counts as one character.
- **Cost:** None.
- **Tests:** `name_patterns_match_characters`, `test_find_name_omits_non_ascii_keys`.
