# Two failed repetitions of a revocation remove a confirmed user (open)

- **Found by** a model acting as tester. Release 0.3.0 has it too.
- **Cause:** without a quorum, a repeated `user revoke` only warns, and publishes an unchanged list with a higher version. That replaces the confirmed list.
- **No attempt in code.** Publishing the existing version again is untried.
- **Test:** `test_retried_revocation_removes_confirmed_user`, expected to fail.
