# A client never learned of the seal that replaced a lost split

- **Found by:** a model acting as tester.
- **Symptom:** Every operation on the range failed as unavailable, also after `accept-loss`.
- **Cause:** The client asked only for the lost shard's descendants, and ignored a second seal of a shard.
- **Fix:** After `UnknownShard` it asks for the routes from an ancestor, and follows the seal with the higher precedence, as nodes do. The abandoned shards' watermarks still apply to their keys, or the session would silently go back.
- **Cost:** A state directory keeps the replaced seal, which leads to those watermarks, so each of its processes needs one discovery.
- **Tests:** `test_client_stuck_on_lost_split`, `a_forced_seal_replaces_a_lost_split_but_not_its_watermark`.
