# Large puts timed out before the takeover from an unreachable writer

- **Found by** a model acting as a tester: with the client's packets to the writer dropped, up to three consecutive puts of 1 MB failed.
- **Cause:** a value of 32 KiB or more never marks a node silent, so the client reported the writer only after a connect timeout.
- **Fix:** the client also reports a writer that has answered nothing since this write's probe, once that probe times out. The probe has its own connection,
  and its timeout grows with the value and excludes transfer time, so a slow upload causes no report.
- **Cost:** no new message or format. Each report still follows a redirected copy of the value: the first put took 6.5 s with 1 MB and 3.6 s with 100 KB (one run each).
- **Test:** `test_large_put_misses_takeover`.
- **Slow uploads:** ten puts of 900 KB at 0.5 to 1 Mbit/s never moved the writer. Five of the six with a network queue of 30 KB or less failed after
  the default timeout. They fail in 0.3.0 too; the cause is not investigated.
