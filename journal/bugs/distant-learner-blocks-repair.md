# A shard under load is not repaired if its new replica is far away

- **Found by** a model that tested the core across sites.
- **How it showed:** With a new replica 340 ms from the writer and 20 puts a second, the shard stayed at four copies until the writes ended. At 240 ms the repair took 10 s.
- **Cause:** A learner is ready only if its latest report has reached the counter of the previous review, 300 ms earlier. Above that round trip, the report is always one review behind.
- **Open.** No fix was tried. The report should be compared with the counter that was certified when its probe left.
- **Test:** `test_distant_learner_blocks_repair`, an expected failure.
