# A put of 24 MB fails on an uplink of 20 Mbit/s

This bug is open, and no fix was built.

- **Found by** a model acting as tester, after the fix of `large-put-fails-on-slow-uplink`. Puts at 30 Mbit/s and more passed.
- **Cause:** a certificate restarts the timeout of signed commits, but a write that is still queued expires 20 s after its arrival. With three nodes of the owner
  the put also times out, for a cause that is not confirmed.
- **Approach:** restart that timeout too. It needs an upper bound, because a deferred write could otherwise outlive the retention of its request id.
- **Test:** `test_queued_chunks_expire_on_slow_uplink`, which is expected to fail.
