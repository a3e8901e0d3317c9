# An unpublished retirement was reported as done

- **Found by:** a model acting as tester.
- **Symptom:** A repeated `node retire` and `node list` said "retired" while the pool trusted the node.
- **Cause:** Both read the unpublished list.
- **Fix:** A retirement or revocation can be repeated until it is published. Listings show the published state, and commands warn of an
  unpublished change.
- **Cost:** None.
- **Tests:** `tests/regressions/key_rings/test_killed_retire_reported_as_done.py`, `crates/jesper/tests/cli/key_rotation.rs`.
