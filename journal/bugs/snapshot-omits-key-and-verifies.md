# A snapshot that omitted a key verified

- **Found by:** a model acting as tester.
- **Symptom:** An owner's export lacked a live key or held an older value, and `snapshot verify` accepted it.
- **Cause:** A history's head was not compared with the cut, and each block could have its own cut.
- **Fix:** Every page and history must be at or after the cut, with no possible loss between them. All blocks of one shard use one cut.
  The name and namespace must be valid, and the output shows the scope and each cut.
- **Cost:** an export and its verification check each cut up to twice more.
- **Not refused:** two cuts on both sides of the reserved namespaces. Release 0.2.0 created those honestly, and a forger could imitate any
  marker of an old snapshot, so the result reports `has_two_shard_states`.
- **Tests:** `test_snapshot_omits_key_and_verifies` and `crates/jesper-client/tests/records/proof_files/mutations/`.
