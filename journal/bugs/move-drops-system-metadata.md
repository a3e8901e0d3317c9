# A move dropped S3 headers and file attributes

- **Found by:** a model acting as tester.
- **Symptom:** Content-Encoding, the executable bit and the modification time were gone after `mv`.
- **Cause:** The copy passed only the user metadata.
- **Fix:** The copy runs in Rust, with `Object::stage_copy`, which `restore` shares, and keeps all metadata.
- **Cost:** None.
- **Tests:** `test_move_drops_system_metadata`.
