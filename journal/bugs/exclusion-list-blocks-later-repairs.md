# A full exclusion list blocked later repairs

- **Found by** a model acting as tester: while 32 excluded nodes were down, a shard never replaced a further failed replica.
- **Cause:** the writer kept the first 32 exclusions in node id order, which could cut off the new suspect.
- **Fix:** a failed lab now takes three entries ([lab-outage-never-repaired](lab-outage-never-repaired.md)). A list that is still too long, such as one from 0.2.0,
  first drops the entries that do not affect placement, and a current replica last. No test reaches that second rule.
- **Cost:** none below 33 exclusions.
- **Test:** `test_exclusion_list_blocks_later_repairs`.
