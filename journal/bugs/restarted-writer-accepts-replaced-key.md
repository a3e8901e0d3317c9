# A restarted writer accepted a replaced data key

- **Found by:** a model acting as tester.
- **Symptom:** A value that was begun after a revocation was saved under the revoked user's key.
- **Cause:** The writer authorized a write once, with the membership from before its outage.
- **Fix:** After a start or 3 s of silence, it fetches the membership from three replicas before it saves a new private value. It authorizes
  queued writes again after any membership change. Waiting for equal checksums was rejected, because memberships can differ for good.
- **Cost:** One round trip for the first private write after a start or a silence. No message changed.
- **Tests:** `tests/regressions/key_rings/test_restarted_writer_accepts_replaced_key.py`, `crates/jesper-sim/src/scenarios/revocations.rs`.
