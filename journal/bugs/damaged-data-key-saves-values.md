# A damaged data key encrypted new values

- **Found by:** a model acting as tester.
- **Symptom:** After one flipped bit in `client.toml`, saved values were readable with no other config.
- **Cause:** Nothing checked `data_keys`.
- **Fix:** `client.toml` and `node.toml` store a checksum. A lab directory derives the key from its first root key again. An older config
  asks the lab's nodes (`damaged-data-key-without-checksum.md`).
- **Cost:** Both configs have format version 2.
- **Tests:** `tests/regressions/key_rings/test_damaged_data_key_saves_values.py`, `crates/jesper-types/src/data_keys.rs` and
  `crates/jesper/tests/cli/key_rotation.rs`.
