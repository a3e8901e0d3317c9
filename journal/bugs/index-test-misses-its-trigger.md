# The test of a slow index failover failed in its set-up

- **Found by:** a full CI run on a busy machine.
- **Symptom:** `test_index_fetch_livelock` ended with "the other node already had the index".
- **Cause:** The set-up required that the successor holds at most 16,000 of 56,000 records. Its own two shards hold 16,500 or 17,000 if a split comes late, although it has copied nothing.
  That happened in 3 of 12 pools on 0.5.0 and in 5 of 24 on 0.6.0, so about one run in 20 failed with both of its pools.
- **Fix:** The set-up accepts up to 20,000 records. The workload, the 80 s and the assertion are unchanged.
- **Lesson:** An expected failure that accepts both outcomes can still fail CI through its set-up.
