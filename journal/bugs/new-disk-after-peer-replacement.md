# A node with a new disk knew only replaced peers

- **Found by:** a model acting as tester.
- **Symptom:** It never rejoined.
- **Cause:** It kept the node lists that it learned only in its data directory, except at a root key rotation.
- **Fix:** It saves every change other than an incarnation in the `pool.updates` beside its config, also at its start.
- **Cost:** One durable file write per node and membership change.
- **Tests:** `test_new_disk_after_peer_replacement`.
