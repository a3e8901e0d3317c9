# Two admissions with `--without-quorum` split the pool

A model that tested 0.5.0 found it. They were published during opposite outages, and the new lab could not join.

- **Cause:** the flag skipped the quorum for every kind of certificate.
- **Fix:** it does so only for a removal. Any other certificate still needs a quorum, and overrides only a reservation.
- **Cost:** no admission while most labs are down. Destroyed labs are removed first.
- **Tests:** `test_forced_admissions_split_membership`.
