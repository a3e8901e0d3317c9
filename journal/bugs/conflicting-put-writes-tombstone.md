# A large put that ended in a conflict later gave its key a tombstone

- **Found by** a model acting as tester. After the next collection, `put --if-version 0` failed on a key that was never written.
- **Cause:** a user without `purge` only deletes the marker, and the collector cancelled the marker's request id with a delete.
- **Fix:** the collector cancels nothing if the upload is not multipart and one user wrote all versions of the marker, including its tombstone. A deletion by another user still needs the cancellation, because the manifest can be in flight.
- **Limit:** if the put stops before it deletes its marker, the documented cancellation follows.
- **Test:** `test_conflicting_put_writes_tombstone`.
