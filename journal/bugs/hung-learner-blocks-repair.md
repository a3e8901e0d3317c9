# A learner with a hung disk blocked a repair

- **Found by** a model acting as tester: a shard had four copies after 70 grace periods, although another lab was free.
- **Cause:** placement excluded only unreachable nodes and failed audits. The learner answered everything, but its copy never became durable.
- **Fix:** a node whose log sync has been pending for 10 s says so to each peer that it sends a message, once a second. After `repair_grace_ms` they suspect it like an unreachable node, until the notices stop. That replaces a hung replica too. Three replicas must still approve.
- **Not built:** a timeout for learners. The writer cannot see the progress of a transfer, so a long repair would copy each shard twice.
- **Cost:** a new message, `DiskStalled`.
- **Remaining:** a lying learner that answers, but neither copies the shard nor reports a stall, is not replaced: the scenario `replace_lying_learner`, expected to fail.
- **Test:** `test_hung_learner_blocks_repair`. The scenarios `hang_disk_of_learner` and `hang_disk_of_replica` each failed 8 of 8 seeds before.
