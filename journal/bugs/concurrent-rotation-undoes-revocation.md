# A concurrent `user rotate` undoes a confirmed `user revoke`

This bug is open, and no fix was tried.

- **Found by** a model acting as tester: in six of eight races between two copies of a lab directory, both commands succeeded and the user's new key stayed valid.
- **Cause,** by reading: a revocation names only the old key, and the merge of tied lists keeps the new one.
- **Approach:** a merge drops a user whom one tied list has removed from the common base, and `user revoke` repeats while the published list has that name.
- **Test:** `test_concurrent_rotation_undoes_revocation`, which is expected to fail.
