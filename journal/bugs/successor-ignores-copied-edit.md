# A job with `--after` ignored a correction that was made with `cp` or `restore`

- **Found by:** a model that reviewed the fixes of job results.
- **Symptom:** After `jesper cp` of a corrected file over a predecessor's, the successor's total was 40 instead of 1030, with exit code 0.
- **Cause:** A value counted as another job's if it had a job's attributes, and copies and restorations keep those.
- **Fix:** The attribute `job-file-version` is a hash of the key and the version that the job wrote. Restorations by a resubmission are now conditional writes, so they know their version.
- **Test:** `test_successor_ignores_copied_edit`.
- **Cost:** 32 more characters per saved file. A copy of a file that release 0.5.0 saved still counts as a job's.
