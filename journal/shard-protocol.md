# Departures from the starting design of the shard protocol

The quorum, failover and read rules are the model-checked ones. These parts changed. Unless a figure is given, the
choice was made by analysis and the other option was not built.

| Part | Starting design | Built | Why |
|---|---|---|---|
| Split | One seal, with learners for the new half | A split that keeps the replicas, then a move | A learner of half a tree cannot replay the parent's commits or check its roots. Two seals make lineages about 1.5 times longer. |
| Successor's first read | Needs a commit | The descriptor holds the initial tree root | Otherwise an owner that goes offline just after a seal blocks all reads, and a late member cannot verify a transfer. |
| Placement check | Replicas check it when they replay the seal | Three replicas approve the plan first | Only a term start may follow a seal. If the membership changed in between, replicas would reject the seal forever. |
| Catch-up | Replay commits | A diff of the tree since the settled head, then the tail | Old commits are incomplete after a split or purge. One path also serves learners and new writers. |
| Request ids | A table of 10 minutes of ids | The id is in the record header; the writer caches 5 to 10 s | At 50,000 updates a second the table has 30 million entries, and failover and splits would have to carry it. |
| Commit contents | Records | Mutations, from which both sides derive headers | One function instead of a builder and a checker, and about 150 fewer bytes per update. |
| Certificates on replicas | Unspecified | Verified every 2 s, 64 commits or 1 MiB | Verifying each one adds 15 verifications per commit to the 12 that it otherwise needs. Clients verify what they are served. |
| Watermark proof | A log consistency proof | Inclusion of the watermark's head | That head commits to its own log, and evidence needs inclusion proofs anyway. |
| Writer failure | Unspecified | Probes on demand | Heartbeats among 80 nodes of a lab at 2 Hz would take about 3% of a small machine's core per node. |
| Old disks | Peers remember a position | The position is signed by the node itself | An unsigned echo lets one liar force new incarnations on every node, which ends in forced seals. |
| Snapshots | Replicas pin tree versions | The snapshot stores its proofs | After a split and a move, no node holds the pinned tree. The cost is linear in the record count. |
| Signatures | One per object | One per event loop iteration, over a Merkle batch | See `main-job-performance.md`. |
