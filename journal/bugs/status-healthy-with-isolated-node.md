# `status` said healthy with an isolated replica

- **Found by** a model acting as tester: a node that no peer reached lacked 30 saved writes and counted as a copy.
- **Cause:** `status` compared no counters, and discarded the `Unreachable` suspicions of peers.
- **Fix:** a replica counts only if it reaches, within 3 s, the highest certified counter that two labs report. A node that nodes of two labs have not reached for 5 s is an `unreachable_node`.
- **Cost:** `status` takes up to 3 s longer while a replica lags.
- **Test:** `test_status_healthy_with_isolated_node`.
