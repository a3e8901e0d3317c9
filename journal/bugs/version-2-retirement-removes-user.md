# A lab file of version 2 can remove a user who was added again

- **Found by** a model acting as tester. It is a regression of [this fix](repeated-offline-revocation-records-nothing.md).
- **Symptom:** bob is revoked. A copy retires a node offline under 0.3.0; the original adds bob again and retires the same node. With a current `pool.updates`, the copy's next list revokes bob. `user add` restores him.
- **Cause:** the file has an unpublished generation, and does not show which key started it. The rings look the same if the retirement was shared, and the copy revoked bob while the original rotated him.
- **Not undone:** in that second history a revoked user would keep access, which is worse. No other fix was coded.
- **Test:** `test_version_2_retirement_removes_user`, expected to fail.

Since release 0.5.0, [reserved versions](../ordered-lab-lists.md) replace these fixes, and close what this page leaves open.
