# A tier claim hid a fork penalty

- **Found by:** a model acting as tester.
- **Symptom:** `verify` printed a penalized lab's earned tier without a condition.
- **Cause:** The offender builds the file, and no file can prove that no evidence exists. No offline check is possible.
- **Fix:** With `--config` and without `--pool`, `verify` asks its lab for the penalties, which costs one request. Otherwise the statement says that
  the file cannot exclude a penalty.
- **Tests:** `test_tier_claim_omits_fork_penalty`.
