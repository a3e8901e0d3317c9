# Unanswered name lookups took the blocking threads and delayed the exit

- **Found by** a model acting as tester: a node had 123 threads, and its exit took 28 s.
- **Cause:** each dial ran its own lookup on the runtime's blocking threads. A lookup cannot be cancelled, and the runtime waits for those threads when it ends.
- **Fix:** lookups run on detached threads, at most 32 per lab, and concurrent dials of one address share one.
- **Test:** `test_unanswered_lookup_delays_exit`.
