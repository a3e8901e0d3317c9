# `restore --before` trusted the date of a write by two fast labs

- **Found by:** a model that tested 0.5.0.
- **Symptom:** With the nodes of two labs and a client an hour fast, it restored the version before the right one.
- **Cause:** A date 5 minutes after the time counted as proof, although two clocks suffice to accept a fast request id.
- **Fix:** Such a date does not count if it is over 5 minutes ahead of the present, or of the time since which four members attest the commit. The key is then refused. Requiring a majority of the clocks at the writer was not built: it would refuse correct clients whenever half of the labs are slow, and would not help for stored versions.
- **Cost:** One more request per shard and minute of dates, where the members' upper bound does not decide. An error below 6 minutes plus the amount by which ages are too low remains undetected; the promise assumes at most one wrong lab.
- **Tests:** `test_restore_trusts_fast_clocks`.
