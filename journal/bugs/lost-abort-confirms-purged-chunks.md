# A put was confirmed after the purge of its chunks

- **Found by:** a model, by reading, and then reproduced on 0.4.0.
- **Symptom:** `gc` aborted a paused put and purged its chunks. An accepted possible loss undid the abort. The put then exited with 0, and `get` with 6.
- **Cause:** The uploader checked only chunks whose own shard had had a possible loss, and relied on the open marker for the others.
  That check also accepted one replica's answer, which can [lag behind a purge](lagging-replica-hides-purged-chunks.md).
- **Fix:** A possible loss of the marker's shard during the upload makes it check every chunk. It reads each header with a quorum.
- **Cost:** Both checks of an upload also ask for the routes of the marker's shard, concurrently with those of the chunks. Not measured.
  After such a loss, a put fails if its user lacks `read`, or if it wrote a chunk into a range whose loss is not yet accepted.
- **Siblings:** [a lost cancellation](lost-cancellation-confirms-purged-chunks.md), and [purges that follow the check](lost-abort-confirms-unpurged-chunks.md).
- **Tests:** `test_lost_abort_confirms_purged_chunks`, `test_lagging_replica_confirms_purged_chunks`.
