# A repeated revocation missed a key that only a minority of labs held

- **Found by** a model acting as tester. Releases 0.3.0 and 0.4.0 have it.
- **Symptom:** eve is revoked. A copy issues her a key with `--offline` and publishes it to two labs. The other four confirm `user revoke eve`, and the key stayed valid.
- **Cause:** a repeated online revocation records nothing if no responding lab lists the name, and the minority's list had the higher version.
- **Fix:** with a quorum, a repeated revocation skips 1,000,000 versions, so its list replaces the minority's. Nodes only compare versions, and are unchanged.
- **Cost:** it also replaces that list's other changes, apart from revocations and retirements.
- **Rejected, not coded:** a generation for every repetition, which [removed other users](repeated-revocation-removes-other-user.md) when it diverged.
- **Remaining, by reading:** nodes refuse the key, but it has the current data keys until the next generation, which the copy's next change starts.
- **Test:** `test_confirmed_revocation_misses_outage_key`.
