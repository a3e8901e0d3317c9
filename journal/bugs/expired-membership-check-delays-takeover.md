# An expired membership check delayed a takeover

- **Found by:** a model that reviewed the fixes for 0.6.0.
- **Symptom:** A put to a writer that had lost its links to the replicas took 6.2 to 6.7 s, where 0.5.0 took at most 3.7 s. With a timeout of 5 s it failed.
- **Cause:** A writer probed its replicas only when a commit stalled. A write that waits for the membership check has no commit, so only the failure of the connections started the takeover.
- **Fix:** The writer also probes once a write has waited 400 ms for the check. The put took 3.4 s.
- **Test:** the scenario `cut_off_writer_with_expired_check`.
