# A failed `user rotate` revokes the key of its confirmed repetition (open)

- **Found by** a model acting as tester: one copy's rotation reaches two labs and fails. While those are down, another copy rotates the same user and adds one. Once all nodes run, the confirmed key is invalid.
- **Cause, by reading:** nodes drop the list of the lower version, so they cannot name the new recipient of its key ring. [The rule for divergent rings](concurrent-rotation-undoes-revocation.md) then treats that rotation as a removal.
- **Why it stays:** a ring with an unnamed recipient can also be a revocation and the addition of another user, so exempting it would undo a revocation. A fix needs the recipients' names in the ring, which changes its format. None was attempted.
- **Workaround:** `user add NAME` with the root key issues a valid key.
- **Test:** `test_unconfirmed_rotation_revokes_admin`, an expected failure.
