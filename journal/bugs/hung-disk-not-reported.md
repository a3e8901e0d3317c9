# A replica with a hung disk counted as a copy

- **Found by** a model acting as tester: it made none of 700 puts durable, and `status` said healthy.
- **Cause:** its status showed the log in memory, and a receipt that never arrives was no latency sample.
- **Fix:** while a receipt waits for the disk, a replica reports only the counter of its last receipt, which also keeps a drain from relying on it. A node reports itself as slow once a log sync has been pending for 10 s.
- **Cost:** none.
- **Test:** `test_hung_disk_not_reported`, `a_node_reports_itself_only_while_one_log_sync_is_overdue`.
