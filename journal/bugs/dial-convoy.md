# A process's dials waited for each other

- **Found by** the load generator on 32 cores, without a warm-up: the busiest lab's clients refused all operations for 10 s, while cores were idle.
- **Cause:** every dial of a process took one fair asynchronous mutex, which orders the dials at the limit on open files. With 66 runtimes, each handover waited until the next thread woke, so reads waited up to 10 s for a connection.
  They held the permits of the pool window, which their delay had also lowered, and the writes behind them were shed.
- **Wrong guesses:** the first split, and the pool window's mean. Eight cores did not reproduce it, because the generator starts fewer threads there.
- **Fix:** a dial joins the queue only at the limit, or behind a dial that waits there.
- **Gain:** `run peak --labs 60 --value-size 256 --tasks-per-update 0.01 --preload 30000 --rate 8400 --duration 20s` on eight cores, with the thread counts of 32. Three alternating runs refused 22,366, 23,565 and 20,835 of 166,563 puts
  with a build from a few commits earlier, and none with the fix. The put p99 was then 0.7 to 0.9 s.
- **Test:** `concurrent_dials_below_the_limit_never_wait_for_each_other`.
