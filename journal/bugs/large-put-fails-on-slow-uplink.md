# A large put failed if the writer's uplink was slow

- **Found by** a model acting as tester: at 50 Mbit/s between labs, a put of 30 MB failed after 10 s and reported an unconfirmed conflict.
- **Cause:** the client handed 16 chunks to the writer at once, and only the client's own transfers postponed a timeout. It then resent each chunk.
- **Fix:** a write's timeouts exclude the time up to the latest verified save of another large value by the same writer, within the limits for transfers. The writer restarts a commit's timeout at each earlier commit's certificate.
- **Cost:** if a writer stalls one shard without a refusal while it saves others, that shard's writes fail later. The uplink must still carry one commit of about 2 MiB five times within the timeout, and another process's backlog postpones nothing.
- **Test:** `test_large_put_fails_on_slow_uplink`.
