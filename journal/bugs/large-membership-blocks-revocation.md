# A large membership blocked revocations

- **Found by:** a model acting as tester.
- **Symptom:** With 12 MiB of missing updates, every lab command failed, and a `get` lacked its key.
- **Cause:** No caller continued a truncated response.
- **Fix:** A refresh repeats its request while two responses are truncated and it makes progress. It also retries an overloaded node.
- **Cost:** None.
- **Tests:** `tests/regressions/key_rings/test_large_membership_blocks_revocation.py`.
