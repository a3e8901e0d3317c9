# A mounted file's status change time differs between workers

This bug is open.

- **Found by:** a model acting as tester.
- **Symptom:** Native tasks that print a file's `ctime` return different outputs. With verification, the job fails as not deterministic.
- **Cause:** The kernel sets it at the download, and no system call can choose its value.
- **Not tried:** The tracer could rewrite each `stat` result, at the cost of two stops per call in every task.
- **Test:** `test_change_time_differs_between_workers`, which is expected to fail.
