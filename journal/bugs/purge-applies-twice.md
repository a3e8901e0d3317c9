# One purge took effect twice

- **Found by:** A model acting as tester.
- **Symptom:** `rm --purge` of a chunked value also purged a `put --if-absent` that had succeeded after the key disappeared.
- **Cause:** The purge saved a tombstone, removed the chunks, and then wrote the purge on the condition of the tombstone. A put in
  between made it start again.
- **Fix:** The purge is one write with the caller's condition, and the chunks go afterwards. Headers keep their upload ids, so a
  repeated `rm --purge`, `rm -r --purge`, `snapshot delete` or `job delete` finds the chunks that an interrupted one left. The
  last three used to skip keys without retained bytes.
- **Cost:** A purge lists the chunks of every earlier removed upload of its key again (16 listings each), and `rm -r --purge`
  reads the history of each purged key in its range. The chunks of an interrupted purge stay until the command is repeated.
- **Tests:** `test_purge_applies_twice` and `crates/jesper/tests/cli/retention/purge.rs`.
