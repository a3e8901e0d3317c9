# `evidence resume` reported a refusal and took effect

- **Found by** a model acting as tester: the owner's nodes died during the command, which printed "unavailable", and the shard resumed.
- **Cause:** a reply can be lost after the effect, and the message did not say so.
- **Fix:** the error says that the resumption may still take effect.
- **Cost:** none.
- **Test:** `test_resumption_applies_after_refusal`.
