# A node started from another node's store

**Found** by a model, by reading.

**Symptom.** Two nodes whose data directories were swapped both started, under their old incarnations, without the receipts and promises that they had signed.

**Cause.** A store did not name its node, and the rollback check compares only log positions, which can be higher in the other store.

**Fix.** The store's metadata records the node, and any other refuses to start with an error that names `data_directory` (`store_origin.rs`).
A store of 0.2.0 has no such record. It is refused if it holds this node's log position as a peer's, and is otherwise adopted as unverified.

**Cost.** None.

**Test.** `store_of_another_node_is_refused_and_stays_usable`.
