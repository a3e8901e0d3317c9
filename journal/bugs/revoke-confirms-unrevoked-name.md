# `user revoke` confirmed a revocation that it had not made

A model acting as tester found this unreleased regression. The command printed "Revoked" for the name of a discarded node, and,
with `--offline` in an old lab directory, for a user who had been added again and stayed valid.

- **Cause:** any key of that name in the key ring made the command a repetition.
- **Fix:** that holds only online, where the list of users is the pool's. The ring names an unpublished node `LAB.NODE`.
- **Cost:** repeating a published revocation with `--offline` fails, as in 0.2.0.
- **Remaining:** a node that an earlier release discarded keeps its plain name in the ring. Only the message is wrong then.
- **Tests:** `a_revocation_fails_for_the_name_of_a_discarded_node`, `an_offline_revocation_fails_for_a_user_who_can_have_been_added_again`.
