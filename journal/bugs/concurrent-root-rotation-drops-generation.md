# A root key rotation dropped a concurrent revocation

- **Found by:** a model acting as tester.
- **Symptom:** Saved values became undecryptable, and the revoked user could write again.
- **Cause:** The first ring of a new root key replaces all earlier rings, and the command checked for them only before it signed.
- **Fix:** The command publishes the list alone, which stops rings of the old key. It then reads the rings that nodes have kept, and
  publishes their merge. Nodes keep the old rings through a restart. Pausing private writes between the steps proved unnecessary, and would
  have stopped labs that rotated under 0.1.0, which have no ring.
- **Cost:** A rotation takes two more rounds. A ring that only an unreachable node of the lab holds can still be dropped: its command fails,
  and `lab publish` restores its values.
- **Tests:** `tests/regressions/key_rings/test_concurrent_root_rotation_drops_generation.py`, `crates/jesper/tests/cli/key_rotation.rs`.
