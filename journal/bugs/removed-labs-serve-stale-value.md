# Nodes of removed labs served stale values

- **Found by** a model acting as tester.
- **Symptom:** four replicas missed their labs' removals in a partition. After it healed, nine of ten new clients read the old value as current.
- **Cause:** the notice for a retired node held only node lists, and a removal is a certificate.
- **Fix:** the notice for a removed lab's node also holds the certificates, and the lists with root key rotations, which verify their sponsors.
- **Cost:** a larger notice.
- **Test:** `test_removed_labs_serve_stale_value`.
