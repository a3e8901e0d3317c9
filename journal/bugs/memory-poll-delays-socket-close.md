# The memory poll could keep a task's closed port in use

- **Found by** a model acting as tester, as a lead with no recorded reproduction: a task with more than eight sockets could get `EADDRINUSE` after it had closed its listener.
- **Cause:** the poll duplicated every socket to measure it, and the duplicate could outlive the task's `close`.
- **Open.** A second model saw it in 7 of 205,054 TCP binds.
- **Failed attempt:** duplicating only the stream sockets that procfs lists as connected. A finished TCP connection is unlisted but keeps its
  unread data, so a task held 160 MB under `--mem=64M`. The error also remained in 1 of 220,177 binds. The change is reverted.
