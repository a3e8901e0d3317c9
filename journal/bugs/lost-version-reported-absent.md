# A lost version was "proved absent" before `accept-loss`

- **Found by** two models acting as testers, independently: after a forced seal and one put of the key, `get --version 4` of a lost version exited with 3,
  and `get --version 2` returned other bytes than those saved as version 2.
- **Cause:** any history page whose oldest link followed the seal was exempt from the refusal. Version numbers are reused after the seal, so only the latest version is independent of the loss.
- **Fix:** until the acceptance, every read that names a version is refused.
- **Cost:** a version that was written after the seal cannot be read by its number until then either.
- **Test:** `test_lost_version_reported_absent`.
