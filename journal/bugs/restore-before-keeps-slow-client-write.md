# A restoration kept a slow client's later write

- **Found by:** a model acting as tester.
- **Symptom:** `restore --before` exited with 0 and "already in that state".
- **Cause:** The version inherited the date of the shard's previous write, and a date before the time was never questioned.
- **Fix:** If the author's date is 10 s or more before that date, and less than 10 minutes before the time, the members must attest the age. Otherwise the key is ambiguous (exit code 1).
- **Cost:** After an outage, a correct version whose two dates differ that much can also be ambiguous.
- **Remainder:** [a slow write to an idle shard](restore-trusts-uncontradicted-date.md).
- **Tests:** `test_restore_before_keeps_slow_client_write`.
