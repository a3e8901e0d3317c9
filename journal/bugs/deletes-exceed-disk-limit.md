# Deletes exceeded the disk limit

- **Found by** a model acting as tester: deleting and purging small records took a node with a limit of 30 MB to 137 MB, permanently.
- **Cause, fix and cost:** as for [the purge that filled a file system](purge-fills-file-system.md). The limit also counts the next checkpoint before it exists.
- **Tests:** `test_deletes_exceed_disk_limit`, `tombstones_and_checkpoints_fit_in_the_disk_limit`.
