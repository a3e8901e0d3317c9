# A damaged data key in an older config encrypted new values

- **Found by:** a model, by reading.
- **Symptom:** With one flipped bit in a `client.toml` of 0.2.0, a saved value was readable with no other config.
- **Cause:** Such a config has no checksum (`damaged-data-key-saves-values.md`).
- **Fix:** Before its first private write to a namespace, the client sends a fingerprint of the key to its lab's nodes, and one of them must have the same key.
- **Cost:** A membership refresh and one request per node of the lab, once per namespace and process. If every responding node's own copy is damaged, an intact older config is refused until `user rotate`.
- **Remaining:** Equal damage in both copies passes, so a node confirms its own key.
- **Tests:** `test_damaged_data_key_without_checksum`.
