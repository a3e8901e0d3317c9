# `pool publish` failed with a config from a pipe

- **Found by** a model acting as tester, in the fix of `offline-rotation-blocked-by-moved-node`.
- **Cause:** it read the config a second time, as did `gc` and `sync`.
- **Fix:** a command reads its config once.
- **Cost:** none.
- **Test:** `test_publish_reads_config_twice`.
