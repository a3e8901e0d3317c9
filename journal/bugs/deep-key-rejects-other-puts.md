# One key past the depth limit got other clients' puts refused

- **Found by** a model acting as tester: 5 of 20 short keys failed as invalid while another client repeated a put past the limit.
- **Cause:** the store blamed the commit's last new key in the namespace, not the key that made it too high.
- **Fix:** a binary search finds the first mutation after which the namespace is too high.
- **Cost:** up to ten more tree updates for a commit that is rejected for this reason, which count towards the sender's work.
- **Test:** `test_deep_key_rejects_other_puts`.
