# A put of 24 MB fails on an uplink of 20 Mbit/s

This bug is partly fixed.

- **Found by** a model acting as tester, after the fix of `large-put-fails-on-slow-uplink`. Puts at 30 Mbit/s and more passed.
- **First cause:** a certificate restarted the timeout of signed commits, but a write that was still queued expired 20 s after its arrival.
- **Fix:** a certificate restarts that timeout too, unless the write waits for the disk. A request id's age is checked when the write leaves the queue.
- **Cost:** on a saturated uplink, a write whose client has given up is saved instead of dropped, so later writes wait longer.
- **Test:** the scenario `queue_writes_behind_slow_uplink` passes 200 seeds, and failed 8 of 8 before.
- **Second cause, open:** replicas fetch commits from each other, so certificates run ahead of the writer's send queues. In each traced failure, the last
  commit was signed while about 30 MB was still queued. Two of eight and four of eight runs timed out.
- **Tried without a gain:** postponing the deadline for any open attempt, and ignoring `AlreadyApplied` while the first attempt is open, which also
  made the client resend the value without a pause.
- **Not tried:** removing a certified commit from the send queue of a replica that has sent its receipt.
- **Open test:** `test_queued_chunks_expire_on_slow_uplink`, which is expected to fail.
