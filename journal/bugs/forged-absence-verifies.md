# `verify` certified the absence of a live key

- **Found by:** a model acting as tester.
- **Symptom:** A proof whose query had `/` in place of the zero byte verified, and printed the address of a live key.
- **Cause:** The query's bytes were never checked to be a key, and different bytes printed alike.
- **Fix:** A record proof needs a valid key. Only a valid UTF-8 key prints with a slash; all other bytes print escaped. Text also escapes
  invisible characters and quotes an address with a space.
- **Cost:** bounds such as a namespace's end print as `raw\x01`, also in JSON.
- **Rejected:** doubling backslashes. An escaped key would then equal another valid key's name in a program that compares addresses.
- **Tests:** `test_forged_absence_verifies`, `crates/jesper-client/tests/records/proof_files/mutations/` and the unit tests in `commands/locate.rs`.
