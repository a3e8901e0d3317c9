# A confirmed append lost its chunks to a purge that a possible loss had undone

- **Found by:** A model that reviewed chunk reuse.
- **Symptom:** After `accept-loss`, a put of the same or a longer file was confirmed, and its value then became unreadable.
- **Cause:** The loss made a purged version current again, while the purge was still removing its chunks. The put found them all, and inherited them. Only a loss *after* the read of the base prevented that.
- **Fix:** A version that precedes any possible loss of its key's shard is no base.
- **Cost:** One whole upload per file after a loss, and one more read per append in such a range.
- **Test:** The scenario `append_during_undone_purge`, which failed in 8 of 8 seeds.
