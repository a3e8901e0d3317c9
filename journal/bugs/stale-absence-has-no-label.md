# A stale absence had no label

- **Found by:** a model acting as tester.
- **Symptom:** `get --allow-stale` reported a saved key as absent, as a quorum would.
- **Cause:** `ObjectError::Missing` had no such field.
- **Fix:** It has `is_stale`, which the message, the JSON error and Python's `NotFoundError` show.
- **Cost:** Rust code that builds `Missing`, or matches it without `..`, must add the field.
- **Tests:** `test_stale_absence_has_no_label`, `test_every_stale_result_has_a_label`.
