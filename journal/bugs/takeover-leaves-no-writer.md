# A file without a readable block stopped its node's part in a shard

- **Found by:** A model acting as tester, in the [fix for an unreadable segment](unreadable-segment-blocks-writer.md).
- **Symptom:** After the takeover, the lab's other node stopped, and all puts to the shard failed. A lab's only node refused overwrites of the file's keys, any writer
  refused their deletions, and a replica stayed behind.
- **Cause:** A mutation or a state transfer needs the header that it replaces. An error in every block of a file counts as transient, so nothing fetched that header.
- **Fix:** After any I/O error, the node fetches the header with the existing link request, checks it against the tree's leaf, and keeps it in memory. The new record
  refers to the stored one, so the chain is complete again if the error ends.
- **Also fixed:** Such a node now applies purges of those keys, whose release would have blocked the release queue of all shards. Releases that free only values pass it.
- **Rejected, by reading:** Counting the file as corrupt after a timeout, or relocating its records. After a longer transient error, the first has quarantined an intact
  store, and the second has left values that no purge reaches.
- **Cost:** Each fetched header stays in memory [until its record is replaced](header-cache-livelock.md). A node fetches at most ten a second.
- **Limit:** The file is not repaired, so other replicas serve its versions, and a restart needs an empty data directory. Compactions, retries and expiries were [fixed later](unreadable-file-blocks-other-work.md).
  Dropped shards that are queued after a blocked release keep their space.
- **Tests:** `test_unreadable_file_is_not_repaired.py`, `a_purge_of_an_unreadable_record_commits_and_blocks_no_later_erasure`.
