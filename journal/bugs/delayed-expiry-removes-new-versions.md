# A delayed expiry removed a newer value that a snapshot pinned

- **Found by** a model that tested 0.5.0.
- **Symptom:** `gc` was suspended with an expiry of version 1 in flight. The shard lost its replicas and continued empty. The key was saved again and a snapshot pinned the new version 1. When `gc` continued, it removed that value.
- **Cause:** an expiry names version numbers, and the client resent it to any successor of the shard. Numbers recur after a possible loss.
- **Fix:** `PlannedRemoval` sends an expiry or trim only to a shard whose last possible loss is that of the shard that served the history. Each write names its shard, and a writer applies it nowhere else. [The decision](../removals-after-possible-loss.md) has the options.
- **Same mistake:** a suspended purge removed the chunks of a value that an accepted loss had made current again. A removal of chunks now asks the key's shard for losses before its first write and every 2 s. After one, it plans again.
- **Cost:** one round of votes per removed upload, and per 2 s of its removal, which now needs the key's shard throughout. No message changes.
- **Limit:** chunk purges in flight to another shard still apply. The result equals that of a purge that ended just before the loss.
- **Tests:** the scenarios `deliver_expiry_after_key_loss`, `purge_chunks_after_undone_purge` and `purge_chunks_after_unrelated_loss`.
