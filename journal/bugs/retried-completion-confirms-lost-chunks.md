# A retried completion confirmed an object with lost chunks

- **Found by** a model acting as tester. A loss was accepted while a manifest's write was delayed. CompleteMultipartUpload returned 500, its retry at another gateway returned 200, and `get` exited with 6.
- **Cause:** [the first fix](upload-saves-lost-chunks.md) checked the chunks only in the call that wrote the manifest.
- **Fix:** both functions that confirm an earlier completion check them. `confirm_completion` has the parts and uses the same check. `find_completed_upload` has only the manifest, so it reads each chunk's header if the lab's `_chunks` has had any possible loss. The gateway returns 503 for `LostChunk`, and 400 `InvalidPart` to the retry.
- **Sibling:** `list_ranges_with_later_loss` panicked for a shard that the client did not know, which a `Part` from another `Client` can name. Those chunks are now read. A second seal cannot cause this, because a directory never removes a shard.
- **Cost:** a retried completion lists the shards of `_chunks`. After any possible loss there, it also needs a quorum of each shard that holds one of its chunks.
- **Remainder:** the failed completion [replaced a readable value](failed-completion-replaces-readable-value.md).
- **Tests:** `test_retried_completion_confirms_lost_chunks` and `a_write_to_an_unknown_shard_can_be_lost_in_any_range`. No test reaches `confirm_completion` with a lost chunk.
