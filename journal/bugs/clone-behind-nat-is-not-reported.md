# A clone that cannot reach its own address is not reported

- **Found by** a model that tested the operator's tools.
- **How it showed:** An older copy of a node ran behind port forwarding without hairpinning. The original took a new incarnation, and `status` stayed healthy.
- **Cause:** Only the clone detects the conflict. It then becomes passive, and answers no status request.
- **Open.** No fix was tried.
- **Test:** `test_clone_behind_nat_is_not_reported`, an expected failure.
