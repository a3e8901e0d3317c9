# A job whose state was `cancelled` kept running

- **Found by:** a model that reviewed the fixes of job results.
- **Symptom:** After Ctrl-C during `job cancel`, the state was `cancelled`, but `accepted_count` rose from 17 to 107.
- **Cause:** The command writes the outcome and then dequeues the job. A scheduler read the outcome only before it saved files, and at the job's end.
- **Fix:** A running job reads its summary every 10 s, and stops if that has changed.
- **Test:** `test_interrupted_cancel_keeps_running`.
- **Cost:** One read per running job every 10 s.
