# A lab's padded forks stopped `evidence list` and `status` for everyone

- **Found by** a model that tested 0.5.0.
- **How it showed:** A lab with 300 shards reported over 513 forks of its own, each of almost 64 KiB. Every node then dropped `ListEvidence`.
- **Cause:** The response held all items, and exceeded a frame.
- **Fix:** `MissingEvidence` returns 1 MiB of the items whose ids the client lacks. Offenders get equal shares of a page, smallest items first, and `ListEvidence` uses the same order up to 31 MiB.
  The client pages under one deadline. It waits for two labs, because a liar could otherwise answer first with nothing and cut the others off. It stops once only offenders with over 32 MiB remain, because a lab can sign forks without end.
- **Rejected:** Refusing padded ranges. Records and signer proofs can pad an item too, and nodes already hold such items. Paging by id would let one offender's gigabyte precede every other item.
- **Tests:** `evidence_pages.rs` in `jesper-client`, `pages_of_evidence_are_bounded_and_start_with_the_unpadded_items` in `jesper-protocol`, and `padded_input.rs` in `jesper-node`.
- **Cost:** If nodes of only one lab answer and the others are silent, a listing takes its whole timeout instead of 0.5 s. A padding lab can still add 32 MiB per node to a listing, which a slow link does not carry within the default timeout.
