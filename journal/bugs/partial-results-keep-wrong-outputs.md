# `job results --partial -o` kept an excluded lab's outputs

- **Found by:** A model acting as tester.
- **Symptom:** Files that were downloaded before the exclusion stayed in the directory.
- **Cause:** Any file that matched its receipt was kept.
- **Fix:** A file that matches a suspect receipt is removed when the download commits. An excluded lab's receipt that arrives
  during the command is suspect too.
- **Cost:** None.
- **Tests:** `test_partial_results_keep_wrong_outputs`.
