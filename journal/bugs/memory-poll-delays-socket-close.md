# The memory poll could keep a task's closed port in use

- **Found by** a model acting as tester, as a lead with no recorded reproduction: a task with more than eight sockets could get `EADDRINUSE` after it had closed its listener.
  A second model saw it in 7 of 205,054 TCP binds.
- **Cause:** the poll duplicated every socket to measure it, and the duplicate could outlive the task's `close`.
- **Failed attempt:** duplicating only the stream sockets that procfs lists as connected. A finished TCP connection is unlisted but keeps its
  unread data, so a task held 160 MB under `--mem=64M`. The error also remained in 1 of 220,177 binds. The change is reverted.
- **Incomplete fix:** locking only each duplicate. A third model still saw about one error in a million binds, because listing `/proc/PID/fd`
  and a `stat` of an entry also hold a reference.
- **Fix:** the poll holds a lock of that task during its whole scan of the descriptors, and the tracer resumes `bind` and `listen` only once that lock is free.
  A descriptor that was closed before the call cannot be duplicated later.
- **Cost:** each `bind` and `listen` of a native task stops for the tracer, and waits for a running scan. The peer of a measured socket can still see its `close` a moment late.
- **Test:** `test_memory_poll_delays_socket_close`, which failed in 5 of 5 runs on 0.4.0, and `test_descriptor_scan_delays_socket_close`, which failed in 1 of 10 with the incomplete fix.
