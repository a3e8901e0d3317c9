# `status` missed a lost quorum

- **Found by** a model acting as tester: with the writer and two replicas down, the shard refused every request and `status` showed a warning.
- **Cause:** any answering node of the owner counted as the fourth member, but three replicas form a quorum only with the last head's signer.
- **Fix:** for a shard with three copies, `status` checks that signer and names it. A restarted writer reports itself as a standby, so the signer then comes from a stale read.
- **Failed attempt:** the first test required the writer's name and failed in about one run in 15, when the stale read timed out. The read now ignores the session's watermark, and without a certified head the name is omitted.
- **Cost:** one read for each such shard.
- **Test:** `test_status_misses_no_quorum`, `three_replicas_have_a_quorum_only_with_the_last_writer`.
