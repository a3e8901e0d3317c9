# An expiry of an old version removed the cached copy of the current one

- **Found by:** a model that tested 0.5.0.
- **Symptom:** The path from `open_local` vanished at the next read, although the value was unchanged.
- **Cause:** The name of a copy hashed the whole header, which an expiry amends.
- **Fix:** It hashes only the fields that an amendment repeats.
- **Test:** `test_expiry_removes_cached_copy`.
- **Cost:** Each copy from 0.5.0 is downloaded once more.
