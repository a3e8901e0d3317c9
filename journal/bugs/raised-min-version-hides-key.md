# Python reported a live key as absent

- **Found by:** a model, by reading.
- **Symptom:** With `min_version` raised above the latest version, `verify_proof` returned no object while `covers` stayed true.
- **Cause:** Nobody signs `min_version`, and Python filtered the records by it.
- **Fix:** The latest version always stays, at no cost.
- **Tests:** `test_a_raised_min_version_does_not_hide_a_live_key` in `python/tests/test_proofs.py`.
