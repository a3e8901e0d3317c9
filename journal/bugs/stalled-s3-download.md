# A stalled S3 download held its memory and its connection for ever

- **Found by** a model acting as tester: each one held 18 MiB.
- **Cause:** the gateway had no timeout for sending a response.
- **Fix:** on Linux, it closes a connection whose client accepts no byte for 60 s.
- **Cost:** a client that pauses a download for longer must request the rest again.
- **Test:** `test_stalled_s3_download`.
