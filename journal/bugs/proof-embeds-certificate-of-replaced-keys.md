# A claim's embedded certificate counted although its keys were replaced

A model that tested 0.5.0 found it. Four replaced root keys signed an amendment with lower thresholds, and `verify` gave a claim tier 2 although its `pool.updates` held the rotations.

- **Cause:** the verifier accepted any past root key for the updates in a file.
- **Fix:** a certificate that is new to the verifier must pass the nodes' check of keys against the verifier's own membership. From level 6 on it also needs confirmations.
- **Cost:** a verifier that has a rotation but lacks an earlier certificate must refresh its `pool.updates`.
- **Tests:** `a_proof_file_adds_no_certificate_by_keys_that_the_verifier_knows_as_replaced`.
