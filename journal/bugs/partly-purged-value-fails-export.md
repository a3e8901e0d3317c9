# An interrupted purge failed the export of a snapshot

- **Found by:** A model acting as tester.
- **Symptom:** `snapshot export` exited with 3 and wrote no file.
- **Cause:** The chunks were gone while the header still retained the version, so no proof of the purge existed.
- **Fix:** The header records the purge before any chunk goes: see [purge-applies-twice.md](purge-applies-twice.md). An export
  still fails if a value is purged while its chunks are being copied, and then succeeds when it is repeated.
- **Cost:** None beyond that fix.
- **Tests:** `test_partly_purged_value_fails_export`.
