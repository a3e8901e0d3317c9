# The S3 gateway listed a key that is not UTF-8, but could not serve it

- **Found by:** a model acting as tester. `caf%E9` was listed, and its GET gave 400 `InvalidURI`.
- **Cause:** s3s decodes the path as UTF-8 before it verifies the signature, and its SigV4 module is private.
- **Fix:** For a GET, HEAD or DELETE of such a path, the gateway computes the signature itself. If it matches, the request gets a placeholder path and
  that path's signature, and s3s makes all its usual checks. Any other request reaches s3s unchanged, and is refused.
- **Rejected by reading:** A UTF-8 alias in listings would change their order, and could collide with an existing key.
- **Remaining:** Such a key cannot be written, copied or named in DeleteObjects.
- **Cost:** A second computation of SigV4 in the code.
- **Test:** `test_s3_unusual_key_names`, also with presigned URLs, wrong credentials and the signature of another path.
