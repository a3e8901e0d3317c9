# A suspended `gc` purged the chunks of a confirmed put

- **Found by:** a model acting as tester. 0.4.0 has it too.
- **Symptom:** `gc` aborted a paused put and was suspended. An accepted possible loss undid the abort, and the put exited with 0. `gc` then purged the chunks.
  The same tester had `resume_upload` confirm a `Part` whose chunks were already purged.
- **Cause:** [The earlier fix](lost-abort-confirms-purged-chunks.md) proved that the chunks existed, not that no purge was pending. `resume_upload` looked for losses
  only after the shard that had returned the marker.
- **Fix:** No manifest is sent after a possible loss of the marker's shard that follows the marker's first version. The upload ends with `UploadNotOpen`.
  `resume_upload` derives the shard of that version from its counter.
- **Cost:** Such a loss ends every open upload in its range, also if it has lost nothing. The uploader cannot tell the two cases apart.
  The control of `test_upload_saves_lost_chunks` therefore has no loss any more.
- **Remaining, by reading:** A loss that undoes the closing of a marker lets a collector abort an upload whose manifest is already in the network.
  If the key's shard has no loss, that manifest can apply and be confirmed between the collector's read of the history and its purges.
- **Test:** `test_lost_abort_confirms_unpurged_chunks`, which resumes the upload in a new gateway. A user without `purge` stands for the suspended process.
- **Later:** [The remaining case is fixed](../chunk-removal.md). `test_upload_saves_lost_chunks` had come to accept the error for a lost marker, so it guarded no check of chunks.
  It now loses only the chunks' shard, and both its variants fail without that check.
