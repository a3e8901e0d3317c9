# A put was confirmed after a loss that the nodes it asked did not know

- **Found by:** a model, by reading.
- **Cause:** [The loss check](upload-saves-lost-chunks.md) asked up to six directory nodes and no quorum. Its second run ignored every error but a lost chunk.
- **Fix:** Four members of each chunk's current shard must vote without redirecting to a successor. Such a vote needs no `read` permission.
  Every error of the second check fails the put. `find_completed_upload` lists the upload's chunks with quorum reads before it trusts the known seals.
- **Cost:** One more round trip and six small requests per chunk shard, in each of the two checks. A put now fails with exit code 4 if a shard that
  holds one of its chunks has no quorum at its end.
- **Tests:** the scenarios `hide_chunk_loss_from_uploader` and `complete_upload_with_minimal_quorum`.
