# A new snapshot listed values whose chunks were lost

- **Found by:** a model, by reading.
- **Symptom:** After an accepted loss in `_chunks`, `snapshot create` succeeded, and the export exited with 6.
- **Cause:** The creation read only the values' own headers.
- **Fix:** If a range of `_chunks` has had a possible loss, the creation compares each chunk's header with its manifest. It fails with the key of the first
  incomplete value, which must be saved again or deleted.
- **Cost:** Each creation asks for the routes of `_chunks`. After such a loss, every creation reads one header per chunk.
- **Test:** `snapshot_after_a_loss_requires_every_chunk`. A scenario that destroys only the chunks' replicas failed before the fix and passed after it,
  but needs minutes to find such a placement.
