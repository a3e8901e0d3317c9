# A forged marker made the collector remove the chunks of a running append

- **Found by:** A model that reviewed chunk reuse.
- **Symptom:** A user without the purge permission could make another user's confirmed append unreadable.
- **Cause:** An append's part id held 40 bits of its marker's id. An aborted marker that differed only in other bits owned the same part, and left the real marker open.
  By chance, two of a value's 1,024 appends also shared a part with a probability of 5e-7, and the second one's chunk key then replaced the first one's.
- **Fix:** The part id holds 56 bits of a hash of the marker's id. Its tag shrank to 8 bits, so random part ids now avoid it.
- **Rejected:** A check of each chunk's author. The forger can write a later version of the chunk.
- **Test:** `a_forged_marker_with_a_similar_id_removes_no_chunk_of_a_running_append`.
