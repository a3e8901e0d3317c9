# A candidate on a slow link discarded every index page

- **Found by** a model acting as tester: at 10 Mbit/s, a candidate for six idle shards received about 90 MB in 80 s and imported 3 MB.
- **Cause:** the first page had a fixed timeout of 2 s. Each request made a source send 16 pages, and the abandoned ones delayed the next source's first page.
- **Fix:** after two timeouts, a late first page starts the import, unless another import has started since its request. A source with replies in transit is asked only for a barrier (see `failover-floods-uplink.md`). A transfer's window starts at four pages, and each acknowledged page adds one.
- **Cost:** a long index transfer takes up to two more round trips.
- **Tests:** `test_index_fetch_livelock`, and the scenario `fail_over_with_late_index_pages`.
- **Still open:** the process-level test passed 12 of 12 runs with this fix, but failed 2 of 6 on a later commit, so it stays an expected failure. In those runs the link was no longer full: the candidate received 24 and 39 MB in 81 s and imported 3 and 13 MB. The cause of that stall is unknown.
