# A writer with an unreadable file cannot return after a takeover (open)

- **Found by** a model acting as tester, in the [fix for an unreadable segment](unreadable-segment-blocks-writer.md). After the takeover, the lab's other node stops, and all puts to the shard fail. Before that fix, only overwrites of the file's keys failed.
- **Cause, by reading:** the former writer needs the unreadable record to replay the overwrite.
- **Why the fix stays:** the old refusal took one fault and never ended. This one takes two, and by reading ends when the other node returns.
- **Sibling:** deletions and conditional puts fail in `check_write`, which requests no takeover. Requesting one there would widen the regression.
- **No attempt in code.** The common cause is that a file without a readable block never counts as corrupt, so nothing repairs it.
- **Tests:** `test_takeover_leaves_no_writer` and `test_unreadable_file_blocks_deletion`, expected to fail.
