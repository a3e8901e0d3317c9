# An unpublished rotation hid the data keys

- **Found by:** a model acting as tester.
- **Symptom:** After `lab rotate-key --offline`, the directory's clients could not read or write private values.
- **Cause:** Their `pool.updates` held the new list, so they ignored the published ring.
- **Fix:** Only `lab.toml` holds an unpublished change. That also keeps a refused `node add` out of a client's state directory. Each
  publication replaces the files that 0.2.0 left in the lab directory.
- **Cost:** None.
- **Tests:** `tests/regressions/key_rings/test_unpublished_rotation_hides_keys.py`, `crates/jesper/tests/cli/key_rotation.rs`.
