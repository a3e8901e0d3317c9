# A snapshot held two states of one shard

- **Found by:** a model acting as tester.
- **Symptom:** A snapshot of all namespaces had a write to `raw` without an earlier one to `2027`.
- **Cause:** Its scope is two ranges, before and after `_`, and each had its own read of the shard's head.
- **Fix:** One read per shard spans both ranges. It matches no record, so exports disclose no reserved header. It saves one read and changes no format.
- **Wrong guess:** that the cut's read, with limit 1, was fresh only for its first key. Its votes cover the whole range.
- **Tests:** `test_snapshot_two_states_of_one_shard` and `snapshot_of_all_namespaces_has_one_cut_per_shard`.
