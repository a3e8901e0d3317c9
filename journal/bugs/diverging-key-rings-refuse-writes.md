# Concurrent revocations stopped private writes

- **Found by:** a model acting as tester.
- **Symptom:** Both commands succeeded, and private writes failed until `lab publish`.
- **Cause:** No command looked at the pool after it published.
- **Fix:** A command reads back what the nodes hold, and publishes a merge while the rings diverge. It fails if the other copy's list has
  replaced its own addition.
- **Cost:** One more round per command.
- **Tests:** `tests/regressions/key_rings/test_diverging_key_rings_refuse_writes.py`.
