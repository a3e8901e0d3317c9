# A suspended command blocked other commands

- **Found by** a model acting as tester: `get --timeout 2s` hung for as long as a `sync` with the same config was stopped.
- **Cause:** the wait for a watermark's file lock had no timeout.
- **Fix:** the client polls the lock for at most its timeout, and then fails with an error that names the lock. Skipping the lock would let a watermark decrease.
- **Cost:** the shard is still unusable with that state directory until the process continues or ends.
- **Test:** `test_suspended_command_blocks_others`.
