# A corrupt sector of the scheduler's disk became a confirmed result

- **Found by:** a model that tested release 0.5.0.
- **Symptom:** `job results -o` wrote 4,096 zero bytes with exit code 0.
- **Cause:** The digest was checked only on the bytes from the network.
- **Fix:** Every read of a spool file, of the stored output and of a download checks the digest. The scheduler runs the task again, or uses the saved archive if there is a receipt. See [the design](../job-result-integrity.md).
- **Tests:** `test_corrupt_spool_file_is_saved_as_result` and its two variants; `stored_output_without_its_digest_is_refused`.
- **Cost:** One more BLAKE3 pass per read; not measured.
