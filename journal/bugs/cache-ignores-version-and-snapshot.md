# A cache ignored `version` and `snapshot`

- **Found by:** a model acting as tester.
- **Symptom:** Reads of an old version or a snapshot returned the current value, as did `fsspec.open(url, version=1)`.
- **Cause:** A cache names its copies by path alone. `fsspec.open` passes its options to the constructor.
- **Fix:** A read with `version` bypasses the cache, a snapshot has its own subdirectory, and the constructors refuse `version`.
- **Cost:** Old versions are not cached. A cache with `compression` refuses `version`.
- **Tests:** `test_a_read_selects_its_version_or_snapshot`.
