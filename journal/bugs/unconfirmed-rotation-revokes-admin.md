# A failed `user rotate` revoked the key of its confirmed repetition

- **Found by** a model acting as tester: one copy's rotation reached two labs and failed. While those were down, another copy rotated the same user and added one. Once all nodes ran, the confirmed key was invalid.
- **Cause:** the first command signed and sent its list although no quorum had responded. Nodes drop the list of the lower version, so they cannot name the new recipient of its key ring.
  [The rule for divergent rings](concurrent-rotation-undoes-revocation.md) then treats that rotation as a removal.
- **Fix:** `user add` and `user rotate` change nothing unless a quorum of labs has supplied the membership.
- **Cost:** without a quorum, `user rotate` does not revoke the old key at the reachable nodes; `user revoke` does. A new key then needs `--offline` and `lab publish`.
- **Open:** a rotation still reaches only a minority through `lab publish`, or if the quorum fails during the command. `user add` then restores the user.
  A ring with an unnamed recipient can also be a revocation and the addition of another user, so exempting it would undo a revocation. `lab publish` must reach a minority, because it can carry a revocation.
- **Tests:** `test_unconfirmed_rotation_revokes_admin`, `no_user_key_is_issued_without_a_quorum_of_labs`. `test_partly_published_rotation_revokes_admin` is an expected failure.

Since release 0.5.0, [reserved versions](../ordered-lab-lists.md) replace these fixes, and close what this page leaves open.
