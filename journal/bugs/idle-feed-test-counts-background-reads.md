# The test of an idle watch failed in 2 of 60 runs on a busy machine

- **Found by:** a model, while it repeated the tests of the change feed.
- **Symptom:** `an_idle_feed_reads_nothing_and_wakes_with_a_replica_paused` counted two unexpected reads.
- **Cause:** The test was wrong. It summed the replicas' served reads, and the nodes' own background reads begin about 4 s after
  a pool starts, also in 0.2.0 and without any watch.
- **Fix:** The test requires that the watcher's own client sends no byte.
- **Cost:** None.
