# An accepted loss restored a short retention period

A model acting as tester found it; 0.2.0 has it. The write that extended a period was lost. After `accept-loss`, the old
period removed versions in shards without any loss. A lost snapshot released its versions in the same way.

- **Cause:** retention trusted a period and a list of snapshots that a loss can have reverted.
- **Fix:** a period's record identifies the losses that were accepted, in its own range and in `_snapshots`, when it was set.
  Each expiry compares them with the present ones, and fails if they differ. Only `namespace retention` and a new
  namespace record the present ones.
- **Cost:** after such a loss, also one that 0.2.0 accepted, retention waits until the period is set again. Setting one
  takes one more round trip.
- **Other collectors, by reading:** upload collection and purge completion spare the chunks of every retained version, so a
  reverted marker or purge removes nothing readable.
- **Jobs:** see `lost-deletion-purges-resubmission.md`.
- **Tests:** `a_lost_extension_suspends_retention_until_the_period_is_set_again`,
  `a_lost_snapshot_suspends_retention_until_the_period_is_set_again`. Both use one shard, because the tester's scenario
  depends on a random placement.

A model acting as tester then found that the error named a command which fails for a deleted namespace. See `deleted-namespace-stays-suspended.md`.
