# An output below 26 kB a second never arrived

- **Found by:** a model that read the code.
- **Symptom:** The job stayed queued or lost its leases, while its task ran again and again.
- **Cause:** Each call to a worker had a timeout of 10 s, and its reply can hold 256 KiB.
- **Fix:** A lease in which a call times out doubles the timeout of that task's next lease, up to 640 s. Such a call can outlast the lease, so the
  scheduler meanwhile sends the new request `ExtendLease` (wire version 4), whose reply repeats no output.
- **Rejected:** Smaller pages only move the bound. A timeout that any received byte resets, or one per worker, lets a lying worker hold tasks.
- **Cost:** A task runs once more for each doubling, and then notices a hung worker later. The bound is now about 400 bytes a second.
- **Test:** `test_slow_output_never_arrives`, at 20 kB a second.
