# An offline key ring gave a granted namespace to another lab's revoked user

- **Found by:** a model that tested 0.5.0.
- **Symptom:** Every generation that an offline lab signed went to a key that the grantee had revoked, and none to its successor.
- **Cause:** The recipients came from the lab directory's old `pool.updates`, and `pool publish` did not check them.
- **Fix:** `pool publish` refuses such a ring before any node gets it. It and the online commands fetch each grantee's changes from a quorum of labs, where a sample was used before.
  A refusal by nodes was rejected, because a grantee could then keep an owner's revocation from being confirmed by rotating its users.
- **Cost:** After a grantee revokes a user, the offline lab needs a current `pool.updates` for its next change, also for a revocation. Each change takes one more round trip per 16 grantees.
- **Tests:** `tests/regressions/revocation/test_grants_to_revoked_keys.py`.
