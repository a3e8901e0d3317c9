# The upgrade from 0.3.0 marked every store as a copy

- **Found by:** A model acting as tester, before 0.4.0 was released. It is [an earlier bug](upgrade-needs-five-members.md) again, for stores with an origin.
- **Symptom:** Four upgraded members of a shard refused all requests until a fifth started.
- **Cause:** Raising the format version replaces `identity`, and the node read that file's change time afterwards.
- **Fix:** The node compares the time from before it opens the store, and records the time from after that.
- **Limit:** A crash between the replacement and the first sync still marks that store.
- **Tests:** `identity_that_opening_replaces_leaves_the_store_verified`. `scripts/test-upgrade` requires that no store of any release is marked, and failed for 0.3.0 without the fix.
