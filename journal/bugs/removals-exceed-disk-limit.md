# Removals can exceed the disk limit by more than the reserve (open)

Found by models, as costs of [two](shrinking-imports-exceed-disk-limit.md) [fixes](purge-fills-file-system.md). No fix was tried: in both cases, enforcing the limit would refuse the purge that frees the space.

| Case | Cause | Test, expected to fail |
|---|---|---|
| A shrinking transfer exceeds the limit by up to 16 MiB | Its 8 MiB add to the 8 MiB of commits in flight | `shrinking_import_stays_within_the_reserve` |
| Small records are removed from a node that 0.2.0 filled | That release set no space aside for tombstones, and record headers are never freed | `removals_from_an_upgraded_full_store_fit_in_the_disk_limit` |
