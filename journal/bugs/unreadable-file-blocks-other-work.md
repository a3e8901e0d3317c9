# A file without a readable block stopped compactions, retries and expiries

- **Found by:** Models. One read the code after [an earlier fix](takeover-leaves-no-writer.md), and one acting as tester found the expiries. Release 0.4.0 has all of them.
- **Symptom:** A purged value stayed in a readable segment. A put whose request id was older than its key's version failed as unavailable. After retention had
  selected a version in that file, the writer's commits failed, with the puts of other keys in them.
- **Cause:** The compaction merged its unreadable neighbour, or selected the same unreadable segment every time. The erasure of a whole shard stopped at its first
  unreadable key. The search for a retry and the check of an expiry's size both walk the key's chain.
- **Fix:**
  - A segment whose copy has failed is selected last and merged into no other. It is still retried every 3 s.
  - An erasure moves the failed key behind the others.
  - The writer answers an unreadable link as one that its index omits: the client searches the replicas' history and repeats the request. A user without `read`
    still gets a retryable refusal, because a conflict would end its write.
  - A node of the owner leaves the size of such an expiry to the replicas, as it does for omitted links.
- **Cost:** Such a put takes a history read and a second attempt. An erasure passes one unreadable key per pass over the release queue.
- **Left open, and [fixed later](../damaged-stores.md) by replacing the store:** The file itself was not repaired.
  - Its purged values stay until the error ends, and so do earlier versions that only its records lead to: `test_unreadable_file_keeps_its_purged_value`. Replacing it
    would make a device's brief outage permanent, and it can hold head blocks and archive entries, which no peer supplies.
  - A replica cannot check an expiry of its versions, so it stays behind until others certify that commit: `test_unreadable_file_blocks_expiry_on_replica`. Skipping the
    check there would let a lying owner understate its charge. Fetching the chains at ten headers a second would take minutes per commit. Both were rejected by reading.
    That test still fails, because a store is not replaced while two other replicas are down.
- **Tests:** `test_unreadable_file_blocks_compactions`, `test_unreadable_file_blocks_retry_search`, `test_unreadable_file_blocks_expiry_on_writer`, the store's
  `an_unreadable_*` tests, and the scenario `retry_writes_beside_unreadable_records`, 200 seeds.
