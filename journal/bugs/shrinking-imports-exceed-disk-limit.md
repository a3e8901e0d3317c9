# Shrinking transfers took a node to 175% of its disk limit

- **Found by** a model acting as tester, who restarted a nearly full replica after a purge and new writes in many shards.
- **Cause:** [a shrinking transfer](full-replica-never-purges.md) may take 8 MiB whatever the limit. Only running transfers counted, so each finished or aborted one renewed that allowance before its garbage was freed.
- **Fix:** the allowance counts all that the log has appended since no transfer ran and no garbage waited. A refused shrinking transfer is retried once it fits.
- **Cost:** a full replica catches up in several rounds, each with a checkpoint.
- **Test:** `test_shrinking_imports_exceed_disk_limit`.
