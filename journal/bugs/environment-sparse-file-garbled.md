# A sparse file in a pax archive had another name or other contents

- **Found by:** A model acting as tester.
- **Symptom:** Tasks read the sparse map as the file, and all reruns agreed.
- **Cause:** The `tar` crate ignores `GNU.sparse.*` records.
- **Fix:** Submission and workers refuse such an entry and name two forms that work.
- **Cost:** Such an archive must be unpacked or created again.
- **Tests:** `test_environment_sparse_file_garbled`.
