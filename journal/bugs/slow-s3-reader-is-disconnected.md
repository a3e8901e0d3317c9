# The S3 gateway resets a very slow download

This bug is open. The timeout for stalled downloads introduced it.

- **Found by** a model acting as tester. On loopback, all downloads at 500 B/s failed, one of four at 5 kB/s, and none at 20 kB/s.
- **Cause:** the client's kernel reopens its receive window only after much of its buffer is free, so the gateway sees no progress for 60 s.
- **Why the timeout stays:** without it, stalled clients keep 18 MiB and one of 1,024 connections each for ever, which stops the gateway for all users. A slow client gets an error, never wrong bytes.
- **Test:** `test_slow_s3_reader_is_disconnected`, which is expected to fail.
