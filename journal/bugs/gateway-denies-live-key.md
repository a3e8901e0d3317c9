# CopyObject answered 404 for a live key

- **Found by:** a model acting as tester.
- **Symptom:** Retention removed the replaced source version during the copy.
- **Cause:** As in [expired-version-becomes-fill-value](expired-version-becomes-fill-value.md).
- **Fix:** The gateway maps `VersionRemoved` to 503.
- **Cost:** None.
- **Tests:** `test_gateway_denies_live_key`.
