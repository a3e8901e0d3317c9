# A node that the newest list omits could not be retired

- **Found by:** a model acting as tester, as a lead.
- **Symptom:** After another copy of the lab directory had published a list without the node, `node retire` did not find it, and the
  pool kept trusting its key.
- **Cause:** The command searched only the current list, but nodes remember every node that a lab has listed.
- **Fix:** It takes the entry from the published membership. There is no cost.
- **Tests:** `crates/jesper/tests/cli/key_rotation.rs`.
