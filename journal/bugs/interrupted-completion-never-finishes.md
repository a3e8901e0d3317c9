# An interrupted Complete could not be repeated after ten minutes

- **Found by:** a model acting as tester.
- **Symptom:** Every retry answered 503, and the parts had to be uploaded again.
- **Cause:** All attempts used the request id in the marker, and writers refuse old ids.
- **Fix:** `complete` cancels an id that is older than nine minutes, and closes the marker again with a new one. That
  compare-and-set competes with the deletion by `abort` and the collector, so the manifest applies at most once and never after
  its chunks are removed.
- **Cost:** A marker can have more than two versions. A collector of 0.2.0 does not take part in the compare-and-set, so nodes and
  `jesper gc` must be upgraded before gateways.
- **Tests:** `test_interrupted_completion_never_finishes`,
  `an_interrupted_completion_is_repeated_or_aborted_and_its_manifest_never_applies`.
