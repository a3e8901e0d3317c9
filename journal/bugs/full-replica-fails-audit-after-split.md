# A full replica failed an audit after a split

- **Found by** a model acting as tester, after [the first fix](full-replica-fails-audit.md).
- **Cause:** a replica reported a full disk if the shard's last commit did not fit. After a split or a restart it has seen no commit, and the transfer that did not fit left no trace, so it reported space and failed the audit.
- **Fix:** it also reports a full disk while its [last transfer](lagging-replica-repeats-copy.md) does not fit.
- **Cost:** none.
- **Test:** `test_full_replica_fails_audit_after_split`.
