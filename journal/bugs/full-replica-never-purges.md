# A replica that filled first never applied a purge

- **Found by** a model acting as tester: two replicas kept all 388 purged values and stayed full, while `status` reported five healthy copies.
- **Cause:** a replica that has refused a commit gets the purge only by a state transfer, and every page needed free space. The node also counted as full only with less than one byte free.
- **Fix:** each page proves the summary of its target. A transfer that does not raise the shard's charge may use the space set aside for tombstones, and the reserve. The same holds past an owner's load limit, if the load does not rise either. A replica that cannot take its shard's last commit or transfer reports a full disk.
- **Rejected:** exempting all pages, which lets one owner fill the disk for all labs.
- **Limit:** a transfer frees space only when it is complete. A replica that lacks more new values than that space holds [erases its copy first](full-replica-misses-purge.md).
- **Cost:** one more field in a transfer page.
- **Tests:** `test_full_replica_never_purges`, and the scenario `purge_on_lagging_full_replica`.
