# A second Complete with other parts answered 200

- **Found by:** a model acting as tester.
- **Symptom:** Complete with parts 1 to 3, after one with parts 1 and 2, returned 200 for an object without part 3. By reading, a
  repeated Complete got 404 once the object was replaced.
- **Cause:** The gateway compared only the upload id, and only with the latest version.
- **Fix:** It searches the key's history, and compares the ETag of the listed parts, the size and the checksums with that version.
  Other parts give 404.
- **Cost:** One history read for each Complete that fails with a 4xx status.
- **Tests:** `test_completion_ignores_part_list`, `test_repeated_completion_reports_the_first_result_after_an_overwrite`.
