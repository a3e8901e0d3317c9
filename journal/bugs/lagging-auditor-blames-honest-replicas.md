# A full replica failed the audits of its honest co-replicas

- **Found by** a model acting as tester: after a purge, `status` told four healthy labs to check their disks.
- **Cause:** an auditor sampled its own state, however old. Peers no longer held a version whose purge the auditor had missed.
- **Fix:** before it records a failure for an unanswered challenge, an auditor must reach the highest certified head that it knew when the challenge became overdue. The challenge stays pending until then, and a full auditor drops it. Only a valid certificate counts, so the audited node cannot postpone its failure.
- **Cost:** a lagging full replica accuses no silent peer. The other replicas still do.
- **Test:** `test_lagging_auditor_blames_honest_replicas`.
