# `verify` certified a declared size

- **Found by:** a model acting as tester.
- **Symptom:** A private value of 33 stored bytes verified as 4 TB.
- **Cause:** Only decryption checked the size in the envelope, which the owner writes.
- **Fix:** An inline value's size follows from `value_size` in every interface. An export checks the length of each encrypted chunk.
  A proof holds no chunks, so it prints a chunked size as declared. There is no cost.
- **Tests:** `test_declared_size_verifies` and `crates/jesper-client/tests/records/proof_files/mutations/`.
