# `accept-loss` reported that nothing remained just before a forced seal

- **Found by:** a model acting as tester.
- **Cause:** It listed only the existing seals.
- **Fix:** Without an id, it first waits for a quorum of each range of the lab. After a timeout it accepts the known losses with a warning,
  or exits with 4 if there is none.
- **Cost:** One read per shard, and one timeout if a range is unavailable. An admin without `read` gets no such check.
- **Test:** `test_accept_loss_precedes_forced_seal`.
