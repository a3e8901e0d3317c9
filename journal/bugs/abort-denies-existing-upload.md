# Abort answered 404 for an upload whose Complete had failed

- **Found by:** a model acting as tester.
- **Symptom:** The loser of two conditional completions could not be aborted, and could still be completed.
- **Cause:** `abort` handled only open markers.
- **Fix:** It cancels the manifest's request id in the key's history, deletes the marker by compare-and-set, and only then removes
  chunks. An expiry that removes nothing now needs `write` instead of `admin`, so that a default user can cancel. A third marker
  version `Aborted` was rejected: the quota refuses that put, but never the delete.
- **Cost:** The abort adds an amendment or a tombstone to the key. That write is refused more than half the tolerance above the
  quota.
- **Tests:** `test_abort_denies_existing_upload`,
  `an_interrupted_completion_is_repeated_or_aborted_and_its_manifest_never_applies`.
