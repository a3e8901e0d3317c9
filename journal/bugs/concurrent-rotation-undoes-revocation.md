# A concurrent `user rotate` undid a confirmed `user revoke`

- **Found by** a model acting as tester: in six of eight races between two copies of a lab directory, both commands succeeded and the user's new key stayed valid.
  A rotation that failed after reaching two labs had the same effect on a later revocation.
- **Cause:** a revocation names only the old key, and the list with the new key won or was merged.
- **Fix:** the [membership lock](concurrent-command-pairs.md) orders the two commands. If they reach different nodes, their key rings diverge. A user is then invalid
  if one ring revokes a key of that name and grants nothing to another key of it. Nodes apply this rule themselves, and the next ring revokes the key.
- **Rejected:** only a merge in the commands. The new key would stay valid if the rotation is killed after its publication.
- **Cost:** while rings diverge, the rule also removes a user whom one copy has added again under a revoked name, or whom both copies have rotated in lists of different versions. `user add` restores that user.
- **Tests:** `test_concurrent_rotation_undoes_revocation`, `test_partitioned_rotation_undoes_revocation`.
