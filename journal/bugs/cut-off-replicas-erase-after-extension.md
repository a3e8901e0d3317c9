# Replicas erased a removed lab's data after a confirmed extension

A model that tested 0.5.0 found it. All five were cut off while the other labs extended the period to 90 days.

- **Cause:** a node erased by its own uptime alone.
- **Fix:** it also needs a quorum's [approvals](../confirmed-proposals.md#erasures), which exclude the votes for an extension. An extension that comes too late is refused.
- **Cost:** no erasure without a quorum, or before level 6. An interrupted extension can delay it.
- **Tests:** the scenarios `extend_period_without_replicas`, `withhold_extension_of_period` and `extend_period_after_erasure`, and the model `erasures`.
