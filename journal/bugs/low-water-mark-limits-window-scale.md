# On older kernels, a dialed connection's receive window ended at 4 MiB

- **Found by** a review of the `SO_RCVLOWAT` call that [widens the first window](../transfer-ramps.md). The benchmarks ran on Linux 7.3, which does not have the effect.
- **Cause:** older kernels also set the socket's window clamp to the mark, and a SYN derives its window scale from that clamp. With the buffers of `deploy/60-jesper.conf`,
  a clamp of 2 MiB gives the scale 6 instead of 10, so a connection would carry at most 52 MB/s at 80 ms. No older kernel was run: the clamp was set by hand.
- **Fix:** the clamp is reset before the connect, which restores the scale 10.
- **Test:** `widened_socket_keeps_no_low_water_mark_and_no_window_clamp`.
