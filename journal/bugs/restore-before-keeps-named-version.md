# `restore --before` kept the version whose date it named

- **Found by:** a model acting as tester.
- **Symptom:** With the time that `history` shows for a version, the command reported the key as unchanged. 0.2.0 undid that version.
- **Cause:** The fix of `restore-before-one-fast-client` dated a version by its request id, which can precede `modified_at`.
- **Fix:** `modified_at` decides, unless it is 10 s or more after the request id and an attested age proves the version older.
- **Cost:** A clock that is less than 10 s fast can misdate other clients' versions by that much, as `history` shows.
- **Test:** `test_restore_before_keeps_named_version`.
