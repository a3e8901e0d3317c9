# Open: a put of 900 kB times out on a slow client uplink with a short queue

- **Found by** a model while it tested another fix, at 0.5 to 1 Mbit/s with a queue of at most 30 kB. Release 0.3.0 failed 8 of 8 tries.
- **Cause:** unknown. No fix was tried.
- **Test:** `test_put_times_out_behind_short_queue`, which is expected to fail.
