# An admitted lab could not be recovered from its root key

- **Found by:** a model acting as tester.
- **Symptom:** `user rotate admin` with only `root.toml` and `pool.toml` said that the lab is no member.
- **Cause:** Opening the directory looked the lab up before anything asked the pool, and `pool.toml` lists only founders.
- **Fix:** An online command checks that after it has fetched the membership.
- **Cost:** None.
- **Tests:** `test_admitted_lab_cannot_recover`.
