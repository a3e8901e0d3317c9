# One lab grew another lab's node by 30 MiB per message

- **Found by** a model that tested 0.5.0.
- **How it showed:** 48 reports with 650,000 entries in `reachable_writers` each took a node from 31 to 1,459 MiB, for good.
- **Cause:** The list had no bound, and a node keeps the latest report per shard and sender.
- **Fix:** The list [has a decoding bound](../decoding-bounds.md). A node keeps it only from a replica and only up to 258 entries, and keeps 16 reports per shard from each other lab besides the replica's.
- **Tests:** `decoding_bounds.rs` and `padded_input.rs` in `jesper-node`, and the unit tests of `report_table.rs`.
- **Cost:** None for honest senders.
