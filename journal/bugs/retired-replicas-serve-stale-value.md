# Retired replicas served their old value as current

**Found** by a model acting as tester, on real processes.

**Symptom.** Four replicas were retired with `--force` while they were down. Started again in a partition, they answered a new client with a replaced value.

**Cause.** A node refused only once it knew of its retirement, and the four ended each other's recovery.

**Fix.** A started replica votes only after a message from a node of the shard's owner, or from more than half of the directory nodes
(`shard/rejoin.rs`). No node answers one that it knows to be retired. A majority of labs was the first idea, but four retired nodes are one in a pool of seven labs.

**Cost.** A replica that restarts while the owner is offline needs that majority, and connects to all directory nodes after about a second.

**Not fixable** without giving up other guarantees, because the nodes and the client see exactly the messages of a run without the retirement:

- The replicas were only cut off, and never restarted. That equals an offline owner, so it needs leases, which make safety depend on clocks,
  or a majority of the pool for every read.
- A node of the owner, or most directory nodes, missed the retirement too, and share the partition. That equals a restart of three replicas and their writer,
  which must make progress.

**Tests.** `test_retired_replicas_serve_stale_value`; the scenarios `restart_retired_replicas`, which fails with `--disable exclude-retirement`, and
`restart_replicas_with_owner_offline`.
