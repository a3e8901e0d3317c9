# Closed sockets use up a native task's memory limit

- **Found by** a model acting as tester, in the fix of `kernel-memory-exceeds-task-limit.md`: a task that keeps 120 empty sockets whose peers are closed fails with `--mem=32M`.
- **Cause:** Linux charges the queued data of a Unix socket to its sender. A closed sender has no descriptor to measure, so it counts as a full send buffer of 256 KiB.
- **Open,** with no code attempt. Subtracting one such charge for each empty socket with `POLLHUP` would weaken the limit, because `shutdown` sets that flag while the peer is open.
- **Test:** `test_closed_sockets_exceed_task_limit`, expected to fail.
