# A lab could retire its last node

- **Found by:** A model acting as tester.
- **Symptom:** The lab's shards had no writer and could not move, while `status` said `healthy`.
- **Cause:** `node retire` checked only other labs' shards, and `status` only existing nodes.
- **Fix:** The command needs `--force` for the last node, and `status` reports `no_writer`.
- **Cost:** None.
- **Tests:** `crates/jesper/tests/cli/departures.rs`.
