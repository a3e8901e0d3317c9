# A mistyped namespace was an empty bucket in a snapshot of all namespaces

- **Found by** a model that tested release 0.5.0.
- **How it showed:** `rclone sync pool:scan@v1 copy` emptied its destination.
- **Cause:** The gateway compared the namespace only if the snapshot named one.
- **Fix:** `Snapshot::has_namespace` decides, for the gateway and for the warning of `ls`. Such a snapshot does not record namespaces, so one that was empty is no bucket either.
- **Test:** `test_snapshot_bucket_of_absent_namespace_is_empty`.
