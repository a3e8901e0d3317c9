# A repeated Complete answered 400 or 412 for a saved object

- **Found by:** a model acting as tester.
- **Symptom:** A gateway was killed during Complete, and the retry on another one failed although the object was saved.
- **Cause:** A closed marker counted as an open upload. The retry then met its own object, its purged parts, or its own request id
  with differently encrypted metadata.
- **Fix:** The key's history decides whether a closed upload is completed. `resume_upload`, `complete` and the listing consult it,
  and the gateway looks again after any 4xx result.
- **Cost:** One history read for each use of a closed marker.
- **Tests:** `test_retried_completion_reports_failure`, `concurrent_completions_and_an_abort_agree_on_one_outcome`.
