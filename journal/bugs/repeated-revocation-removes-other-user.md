# A failed repetition of a revocation removed another user

- **Found by** a model acting as tester. It was a regression of [this fix](repeated-offline-revocation-records-nothing.md), and is in no release.
- **Symptom:** a copy repeated `user revoke eve` at two outdated labs. Private writes stopped until `lab publish`, and bob, whom four labs had added again, lost his key.
- **Cause:** without a quorum, the repetition started a generation. Its ring diverged from the confirmed one, and a divergent ring removes every name that it has ever revoked.
- **Fix:** that part is undone. A repeated online revocation starts no generation, and still fails without a quorum.
- **Cost:** after that failure, `lab publish` does not cover a user who was added again. The command says that it must be repeated.
- **Open:** a first or offline revocation that reaches only outdated labs still diverges. `test_minority_revocation_removes_readded_user` is an expected failure.
- **Test:** `test_repeated_revocation_removes_other_user`.
