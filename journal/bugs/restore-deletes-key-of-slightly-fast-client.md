# A restoration deleted the older key of a client that was 9 s fast

- **Found by:** a model, by reading.
- **Symptom:** `restore -r --before TIME --delete` deleted a key that was saved 6 s before `TIME`, and exited with 0.
- **Cause:** An author's date less than 10 s after the time was never questioned.
- **Fix:** **Partial.** From 1 s after the time, the members are asked. If they attest that the version is older, the key is
  ambiguous: it keeps its state, and the command exits with 1.
- **Rejected by reading:** Counting such a version as older would silently keep a fast client's mistake whose time was copied from `history`.
- **Cost:** Status and age queries for such versions. Undoing a fast client's writes by its own dates can now need `--version`.
- **Remainder:** [dates within 1 s, and slow authors](restore-trusts-uncontradicted-date.md).
- **Test:** `test_restore_deletes_key_of_slightly_fast_client`.
