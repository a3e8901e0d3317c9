# A cancellation showed a key's header to a user who may not read

- **Found by** a model acting as tester, by reading the unreleased fix of [user-key-upload-stays-open](user-key-upload-stays-open.md).
- **Cause:** that fix let any user with `write` send an `Expire` that removes nothing. Its reply repeats the key's current metadata, size, hash and author.
- **Fix:** it also needs `read`, which the client uses for the key's history anyway.
- **Cost:** none.
- **Test:** `a_cancellation_needs_the_read_permission`.
