# The memory poll could keep a task's closed port in use

- **Found by** a model acting as tester, as a lead with no recorded reproduction: a task with more than eight sockets could get `EADDRINUSE` after it had closed its listener.
- **Cause:** the poll duplicated every socket to measure it, and the duplicate could outlive the task's `close`.
- **Fix:** a stream socket is duplicated only if procfs lists it as connected. Datagram sockets are still duplicated.
- **Cost:** one read of each needed table per poll. Stream sockets without a connection count as 0 bytes.
- **Test:** `connections_are_measured_and_listeners_are_not`.
