# A watch stopped following a part of its prefix after a split

- **Found by:** a model acting as tester.
- **Symptom:** After a shard split between two pages of one pass, the left child got no more lines, and there was no error.
- **Cause:** The next page came from the right child, and no task was spawned for the assigned keys before that shard.
- **Fix:** `spawn_next_scans` spawns a scan for those keys, so the tasks always tile the range.
- **Cost:** None.
- **Tests:** `test_watch_split_drops_range`,
  `a_feed_follows_both_children_of_a_split_between_two_pages`.
