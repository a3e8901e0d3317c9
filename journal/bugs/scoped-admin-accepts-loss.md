# A user of one namespace accepted the losses of all others

- **Found by** a model acting as tester: a key with `--namespace notes --allow admin` ran `accept-loss`, and `raw` became readable without its lost writes.
- **Cause:** the check for splits, resumptions and acceptances ignored the scope's namespaces.
- **Fix:** a shard spans namespaces, so nodes refuse these requests from any key that is restricted to some.
- **Cost:** such a key can no longer resume a fork, even one that affects only its own namespace.
- **Test:** `test_scoped_admin_accepts_loss`.
