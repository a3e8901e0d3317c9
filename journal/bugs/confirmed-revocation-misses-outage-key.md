# A repeated revocation misses a key that only a minority of labs holds (open)

- **Found by** a model acting as tester. Release 0.3.0 has it.
- **Symptom:** eve is revoked. A copy issues her a key with `--offline` and publishes it to two labs. The other four confirm `user revoke eve`, and the key stays valid.
- **Cause:** a repeated online revocation records nothing if no responding lab lists the name.
- **Rejected, not coded:** a generation for every repetition, which [removed other users](repeated-revocation-removes-other-user.md) when it diverged. A safe fix needs the revoked name of each generation in the signed ring.
- **Test:** `test_confirmed_revocation_misses_outage_key`, expected to fail.
