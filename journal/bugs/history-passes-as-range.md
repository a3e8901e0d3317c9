# A history passed as a range

- **Found by:** a model acting as tester.
- **Symptom:** A history page in a `Range` claim certified a purged key as three live records.
- **Cause:** `verify_range` accepted pages with `min_version`, whose older links then counted as records.
- **Fix:** It rejects them, at no cost.
- **Tests:** `test_history_passes_as_range` and `crates/jesper-client/tests/records/proof_files/mutations/`.
