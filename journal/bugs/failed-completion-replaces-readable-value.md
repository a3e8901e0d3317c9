# A failed completion replaced a readable value

- **Found by:** a model acting as tester. A manifest was delayed across a possible loss of its chunks. The put failed, but `get` then exited with 6.
- **Cause:** No condition spans the key's shard and those of the chunks, so the uploader cannot keep a delayed manifest from applying.
- **Failed attempt:** An uploader that found a chunk absent after the manifest's write restored the previous state. That
  [reverted confirmed uploads](undo-reverts-confirmed-upload.md), and did nothing while the key's own shard had an unaccepted loss. It is removed.
- **Partial fix:** Each attempt names its shard, so it never applies after a forced seal of the key's shard. The uploader now
  [checks its chunks again](lost-cancellation-confirms-purged-chunks.md) before it follows such a seal. That covers a fault that hits both shards, as every such fault in a pool of six nodes does.
- **Open:** If the key's shard has no loss, an attempt that is already in the network still applies. The unreadable version stays current until the
  owner runs `restore`. The put fails, and the possible loss is reported. A loss just after the manifest leaves the same state.
- **Rejected by reading, not built:** `accept-loss` could cancel the request id of each closed marker. But the loss can include the marker, which alone names that id.
- **Tests:** `test_failed_completion_replaces_readable_value` and the scenario `deliver_manifest_after_chunk_loss`, which now requires the old value.
  `test_manifest_reaches_intact_shard_after_chunk_loss` shows the open case, and is expected to fail. `test_retried_completion_confirms_lost_chunks` needs
  an applied manifest, so it now uses that case too.
- **Later:** The open case is now [a stated condition](../chunk-removal.md#what-cannot-be-prevented). `test_retried_completion_confirms_lost_chunks` checks it, and replaces the expected failure.
