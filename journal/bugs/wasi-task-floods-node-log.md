# A WASI task could fill its worker's log

- **Found by:** A model acting as tester.
- **Symptom:** A loop of `sock_shutdown` calls wrote 25 MB a second.
- **Cause:** wasmtime-wasi logs each unimplemented call.
- **Fix:** A module runs with a subscriber that discards all events, whatever the node's filter is.
- **Cost:** `--log debug` does not show a task's host calls.
- **Tests:** `test_wasi_task_floods_node_log`.
