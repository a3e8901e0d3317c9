# A lost cancellation let an aborted upload be confirmed

- **Found by:** a model, by reading, and then reproduced.
- **Symptom:** An S3 abort cancelled a delayed manifest and purged its chunks. A possible loss of only the key's shard undid the cancellation.
  The completion then returned 200.
- **Cause:** The uploader followed the forced seal and sent the manifest again. It looked for losses only in the shards of the marker and the chunks.
- **Fix:** The manifest goes only to a shard whose last possible loss the uploader knew before it wrote the marker. Otherwise the uploader checks the chunks, and
  closes the marker again with the same request id. That compare-and-set and the marker's deletion exclude each other, and only the deletion permits a purge.
  It needs no `read` permission, and earlier releases accept such a marker.
- **Rejected by reading, not built:** A check of the chunks after the manifest's write leaves an unreadable current version, and misses a purge that is still to come.
- **Cost:** In a range that has ever had a possible loss, a large put whose client does not know that loss yet repeats one check and one marker write.
  So does a repeated completion there. Not measured.
- **Test:** `test_lost_cancellation_confirms_purged_chunks`.
