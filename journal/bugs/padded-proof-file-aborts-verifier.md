# A proof file of 64 MiB aborted `verify` under a limit of 1 GiB

- **Found by** a model that tested 0.5.0.
- **How it showed:** 8,388,608 unsigned certificates in a proof file or an export caused SIGABRT. A valid proof followed by 8 GiB of zeros gave "out of memory".
- **Cause:** The list had no bound, and the command and Python read the whole file before they decoded it.
- **Fix:** A file has at most 131,072 updates. `ProofFile::from_reader` stops at the first invalid or surplus byte, and both interfaces use it. Pages and payloads can be as large as honest listings and tier claims, so they still take about their size in memory.
- **Tests:** `verifiers/test_padded_proof_file_aborts_verifier.py`, and `decoding_bounds.rs` in `jesper-node`.
- **Cost:** None.
