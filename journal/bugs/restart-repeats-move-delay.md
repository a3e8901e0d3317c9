# A restart begins a shard's move delay again

- **Found by** a model that tested the operator's tools.
- **How it showed:** After 13 repairs and a rolling restart, the next repair took 30 s instead of 1 s.
- **Cause:** `is_move_due` measures from the time at which this process opened the shard.
- **Open.** No fix was tried.
- **Test:** `test_restart_repeats_move_delay`, an expected failure.
