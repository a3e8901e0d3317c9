# A state transfer that needed over 4,096 unreadable headers never finished

- **Found by:** A model acting as tester, in the [fix for unreadable files](takeover-leaves-no-writer.md).
- **Symptom:** A replica with one unreadable file missed overwrites of 4,400 of its keys. It fetched over 5,300 headers and stayed behind, so the shard refused puts
  once two other replicas were down.
- **Cause:** A missing header aborts the import, so one attempt needs all headers at once. The cache evicted the oldest ones to make room for the later ones.
  By reading, large commits of several shards could evict each other's headers in the same way.
- **Fix:** A header is evicted only once it is its key's leaf at neither the settled nor the last head. Each selection of a link to fetch checks four entries.
- **Rejected, by reading:** Suspending the import instead of aborting it. That needs a partly stored page to be resumable, a suspension can time out, and commits gain nothing.
- **Cost:** The cache has no fixed limit. It holds at most one header per unreadable record that a write or transfer has needed, and grows by at most ten a second.
  The header of a write that fails its condition stays until the key changes, the shard leaves or the node restarts.
- **Limit:** A transfer still starts again for each proof of 1,024 keys that has unreadable headers.
- **Test:** `a_transfer_fetches_each_unreadable_header_once_and_then_evicts_it`, with 6,000 keys.
- **Rerun:** In two runs of the tester's script, the replica caught up after exactly 4,400 fetches, in 840 and 1,050 s. In an earlier run, that node stopped
  before its first fetch. Its log was not kept, the cause is unknown, and 16 further runs of the first minute did not repeat it.
