# A refused purge destroyed old versions

- **Found by:** A model acting as tester.
- **Symptom:** `rm --purge --if-version 2` exited with 5, but version 1 was unreadable, and `history` listed it as live.
- **Cause:** The condition was checked by a read, and enforced by a write only after the chunks were removed.
- **Fix:** The conditional write comes first: see [purge-applies-twice.md](purge-applies-twice.md).
- **Cost:** None beyond that fix.
- **Tests:** `test_purge_conflict_destroys_versions`.
