# `status --lab` ignored the lab's own copies

- **Found by** a model acting as tester: it said healthy while a node lacked all its copies, and that a draining node had no shard left.
- **Cause:** it listed only the shards that the lab owns, and a lab never replicates those.
- **Fix:** it also checks the shards that the lab replicates, and reports those whose copy in this lab is missing.
- **Cost:** it lists every lab's shards and queries more nodes.
- **Test:** `test_status_lab_hides_missing_copies`, `status_of_a_lab_reports_its_missing_copies_of_other_labs_shards`.
