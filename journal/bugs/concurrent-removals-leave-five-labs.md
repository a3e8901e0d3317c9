# Two concurrent removals left five labs

- **Found by:** a model, by reading.
- **Symptom:** In a pool of seven, two removals got their last signature at once, and both commands succeeded. No shard has five other labs until one is admitted.
- **Cause:** Each command counted the labs before either certificate was published.
- **Fix:** A command counts the labs and the remaining copies under the pool's [membership lock](concurrent-command-pairs.md).
- **Later:** A removal also [needs a quorum](disjoint-commands.md).
- **Tests:** `test_concurrent_removals_leave_five_labs`.
- **Expected to fail:** `test_forced_removals_leave_five_labs` shows that `--force` skips that quorum.

Since release 0.5.0, [reserved versions](../ordered-lab-lists.md) replace these fixes, and close what this page leaves open.
