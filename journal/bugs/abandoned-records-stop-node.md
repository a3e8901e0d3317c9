# Archiving abandoned writes stalled or stopped a node

- **Found by** a model, by reading. It was a documented limit.
- **Cause:** a node copied the writes that a forced seal abandons in one blocking call, and had to stop if the archive did not fit, because its next step freed them.
- **Fix:** it logs their positions as a metadata entry before it drops them, and copies them in background steps. No checkpoint or compaction starts while such an entry exists, so the records stay in the log, also across restarts. If the archive does not fit, the node reports a full disk and keeps serving reads.
- **Cost:** until the archive is written, purges free nothing on that node. Listing the records still blocks, for their headers only. A crash just after the copy leaves two archives.
- **Test:** `abandoned_records_are_archived_or_else_not_dropped`. It required the stop, and now requires that the records survive a full disk and a crash at every step.
