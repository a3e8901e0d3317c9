# One lab replaced a confirmed amendment by a refused one

A model that tested 0.5.0 found it. The base quota fell from 20 TB to 1,000 bytes after one node restarted with the refused files.

- **Cause:** of two amendments with one number, nodes kept the one with the higher hash.
- **Fix:** as for [removals](refused-removal-takes-effect.md): only one of them gets a quorum's votes.
- **Cost:** the same.
- **Tests:** `test_refused_amendment_replaces_confirmed_one`, and the scenario `publish_competing_amendments`.
