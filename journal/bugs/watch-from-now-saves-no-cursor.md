# A Python watch with `from_now` saved no cursor at its start

- **Found by:** a model acting as tester.
- **Symptom:** A crash before the first `next` lost the changes until the restart.
- **Cause:** Only `__next__` saved cursors. By reading, a feed over several shards could also yield a cursor before every shard
  had a start.
- **Fix:** With `WatchStart::Now`, the first batch is the empty one that has caught up. `watch` saves its cursor before it
  returns.
- **Cost:** One file write in `watch`.
- **Tests:** `test_watch_from_now_saves_no_cursor`,
  `test_from_now_saves_its_start_and_no_unreceived_change`.
