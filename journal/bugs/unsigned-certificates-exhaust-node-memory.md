# Four requests of 32 MB occupied 1.7 GiB of another lab's node

- **Found by** a model that tested 0.5.0.
- **How it showed:** Four publications with 4,000,000 unsigned certificates each grew a node by over 1,700 MiB.
- **Cause:** Lists of membership updates had no bound, an item of 8 bytes takes 130 in memory, and the queues counted encoded bytes.
- **Fix:** A list has at most 16,384 updates and 10 MiB. Publications and gossip wait in encoded form, and the admission control charges 1.5 KiB per update. See [decoding bounds](../decoding-bounds.md).
- **Tests:** `decoding_bounds.rs` and `padded_input.rs` in `jesper-node`.
- **Cost:** A published or deferred update is encoded and decoded once more.
