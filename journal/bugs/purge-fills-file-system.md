# A purge filled the file system

- **Found by** a model acting as tester: `rm -r --purge` of small records on full replicas left 0 bytes free, after which listings and purges were refused.
- **Cause:** the quota prepays tombstones, so they were admitted without a check, but the store reserved no space for them.
- **Fix:** `Ledger::has_space` reserves two tombstones per live key and one per deleted key. The forest counts its leaves and key bytes for that. A replica also refuses a removal that its file system cannot take at all, which would only block reads.
- **Cost:** a live key reserves 512 bytes plus four times its key, so a node holds about a third fewer records of 1 KiB, by calculation. A purged key keeps half of that, because a leaf does not show the purge. A node that an earlier release filled has no such space set aside, and another program can take it. A purge may then free nothing: `test_purge_frees_nothing_on_filled_file_system`, expected to fail.
- **Tests:** `test_purge_fills_file_system`, `tombstones_and_checkpoints_fit_in_the_file_system`.
