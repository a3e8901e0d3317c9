# A forced seal stalled for ever after one replica promised a later term

- **Found by:** The simulator, in a mass-loss seed.
- **Symptom:** With one or two remaining replicas, the shard refused all writes until its writer restarted.
- **Cause:** One replica's higher promise ends a stalled term only if the next term can start. That test required three replicas, although a forced seal needs only the remaining ones.
- **Fix:** It requires at most the remaining replicas.
- **Cost:** None. A liar among those replicas can block a forced seal anyway.
- **Test:** The scenario `promise_later_term_during_forced_seal`.
