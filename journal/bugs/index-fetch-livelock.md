# A candidate on a slow link discarded every index page

- **Found by** a model acting as tester: at 10 Mbit/s, a candidate for six idle shards received about 90 MB in 80 s and imported 3 MB.
- **Cause:** the first page had a fixed timeout of 2 s. Each request made a source send 16 pages, and the abandoned ones delayed the next source's first page.
- **Fix:** after two timeouts, a late first page starts the import, unless another import has started since its request. A source with replies in transit is asked only for a barrier (see `failover-floods-uplink.md`). A transfer's window starts at four pages, and each acknowledged page adds one.
- **Cost:** a long index transfer takes up to two more round trips.
- **Tests:** `test_index_fetch_livelock`, and the scenario `fail_over_with_late_index_pages`.
- **Still open:** the process-level test passed 12 of 12 runs with this fix, but 6 of 20 runs on a later commit exceeded its 80 s, so it stays an expected failure. Finished failovers took 24 to 74 s and received 28 to 45 MB for 14 MB of index. Five of the six others had imported at least 11.8 MB. The slow runs use less than half of the link, and the cause of that is unknown.
