# The S3 gateway lists a key that is not UTF-8, but cannot serve it

This bug is open. No code was changed.

- **Found by:** a model acting as tester. `caf%E9` is listed, and its GET gives 400 `InvalidURI`.
- **Cause:** s3s decodes the path as UTF-8 before it verifies the signature. Its latest version, 0.17.0, refuses such a path too.
- **Approaches that were examined by reading:** The gateway cannot rewrite the path first, because the signature covers it and the SigV4
  module of s3s is private. Listing such a key under a UTF-8 alias would change the order of listings, and could collide with
  an existing key. A fix thus needs a change in s3s, or a second SigV4 verifier in the gateway.
- **Test:** `test_s3_unusual_key_names`, which is expected to fail.
