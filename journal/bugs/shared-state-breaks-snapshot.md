# A seal from another process made proofs unverifiable

- **Found by:** a model acting as tester.
- **Symptom:** After `node add`, a long-running client made snapshots and proofs that failed with "signer is not in its lab's node list".
- **Cause:** It adopted the seals in its state directory unverified, so its lineage needed a node list that its membership lacked.
- **Fix:** A stored seal is verified like any other, with a membership refresh if that fails. An export's index is verified with the updates in its first frame, so a new export repairs an affected snapshot.
- **Cost:** A new process verifies each stored seal on its route.
- **Tests:** `test_shared_state_breaks_snapshot`, `a_seal_from_another_process_adds_its_signer_to_the_membership`.
