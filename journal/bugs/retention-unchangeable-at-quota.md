# A lab at its quota could not change a retention period

- **Found by** a model acting as tester. `status` advised a period, but setting one exited with 8. So did an extension, and retention then removed the versions that the owner tried to keep.
- **Cause:** a namespace's settings are an ordinary put, which the writer refused at the quota.
- **Fix:** the writer gives settings the tolerance of removals. The replicas' rule is unchanged.
- **Limit:** a lab that is further above its quota, as after a lost tier, is still refused.
- **Cost:** an honest lab can exceed its quota by its settings records.
- **Test:** `test_retention_unchangeable_at_quota`.
