# `put`, `rm` and `restore` printed no `key_hex`

- **Found by:** a model acting as tester.
- **Symptom:** For a key that is not UTF-8, their JSON named a key that does not exist.
- **Cause:** Only the rows of listings had the field.
- **Fix:** Saved writes and both dry runs add it with one function.
- **Cost:** None.
- **Tests:** `test_write_json_omits_key_hex`.
