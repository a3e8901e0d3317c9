# `pool publish` confirmed a revocation that two labs held

A model acting as tester found it. After `user revoke` had failed with four of six labs down, `pool publish` of its `lab.toml`
succeeded, and a later rotation reinstated the user. A repeated `user revoke` reported an unknown user.

- **Cause:** both commands took the list of the responding labs as confirmed.
- **Fix:** publishing a list again needs the quorum if its key ring revokes a user. `user revoke` of a revoked user
  publishes again, with the quorum.
- **Cost:** such a repeated `pool publish` fails without a quorum, even if the revocation is old.
- **Tests:** `test_publish_confirms_minority_revocation`, `a_repeated_revocation_needs_a_quorum_of_labs_but_a_retirement_does_not`.
