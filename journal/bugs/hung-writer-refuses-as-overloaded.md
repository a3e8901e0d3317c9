# A writer with a hung disk refused every write as overloaded

- **Found by** a model acting as tester: after 128 MiB, no put succeeded, although the lab's other node was healthy.
- **Cause:** the writer's unwritten commits had reached their limit. It kept its role, and clients stay with a node that reports overload.
- **Fix:** it [requests a takeover](hung-disk-blocks-failover.md), and then redirects writes before it checks its own limits.
- **Cost:** none.
- **Test:** `test_hung_writer_refuses_as_overloaded`.
