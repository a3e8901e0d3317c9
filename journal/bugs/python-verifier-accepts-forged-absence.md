# Python's verifier accepted an edited proof as a proof of absence

- **Found by:** a model that tested 0.5.0.
- **Symptom:** After an edit of two unsigned fields, `covers` was true and `objects` was empty for a live key.
- **Cause:** A `Version` claim with `min_version` 0 verified, and Python kept only the versions from 0 to 0.
- **Fix:** `ProofVerifier::verify_version`, which every verifier calls, rejects version 0. No read writes such a claim.
- **Cost:** None.
- **Tests:** `test_python_verifier_accepts_forged_absence` tries both claim types with four values of `min_version`.
