# `lab join` published a sponsor's unpublished rotation

- **Found by:** a model acting as tester.
- **Symptom:** The sponsor's private data became unusable, or the pool convicted it.
- **Cause:** The sponsor's `pool.updates` held the list, and every publication sent the whole membership.
- **Fix:** A publication sends only the signed change. An admitted lab takes all lists from the pool. My first version failed its own
  confirmation after a rotation, because a client repeats a rejection of the new key until it dials again; it now retries.
- **Cost:** An admitted lab needs the pool or `--offline` to join.
- **Tests:** `tests/regressions/key_rings/test_join_publishes_sponsor_rotation.py`.
