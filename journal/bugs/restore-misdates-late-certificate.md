# `restore --before` misdated a write whose certificate was late

- **Found by:** a model that tested 0.5.0.
- **Symptom:** After a network failure of 20 s and a write by a client that was two minutes fast, it restored the version before the right one.
- **Cause:** Members sampled only their certified counter. Five replicas that had receipted the write attested that they did not have it.
- **Fix:** A member also records each counter that it has held for a whole sampling interval without a certificate. It gives no upper bound
  for an instant at which such a counter exceeded its certified one. A saved write has four receipts, so any four members include an honest one
  that refuses. A new request for the held counter was not built: it needs a new message and a fallback, and decides only the same keys.
  Comparing the held and certified counters of one sample was rejected by reasoning: under load they always differ.
- **Cost:** No message or stored format changes. A key is refused if the time falls into such a delay. Nodes of 0.5.0 still give the wrong bound.
  A node that has joined the shard since the time adopts only certified ages, so it gives no upper bound, as after a restart.
- **Tests:** The scenario `restore_after_late_certificate` failed 8 of 8 seeds without the fix.
