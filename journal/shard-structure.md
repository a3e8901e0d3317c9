# The structure of a shard's state

## Problem

`LocalShard` had 274 methods in 28 files, and two options implied its role. The election, catch-up and reconfiguration
rules took `&mut Context`, so only a simulated pool could test them. 34 files formed one import cycle.

## Decisions

| Question | Chosen | Rejected without building it, and why |
|---|---|---|
| Role variants | Follower, candidate and writer | Variants for replica, learner and standby. The descriptor and the node's incarnation determine those, and the incarnation can change while a shard is open, so a stored copy could be stale. |
| Inputs of `Election`, `CatchUp` and `Reconfiguration` | The time, plain values, and closures such as `is_down` | Precomputed sets of down nodes. `Liveness` keeps probing only the nodes that somebody asks about, so an eager query changes the messages. |
| Effects | `LocalShard` still verifies, reads the ledger and sends, in `failover`, `fetch` and `seal_plans` | Returning lists of effects. A replay reads its own ledger writes within one step. |
| Import cycle | Message types and `ImportCredit` move below `context` | A crate per layer, which would make most of `Context` public. |

A wrong guess was that the direct imports formed the cycle. It also ran through re-exports: `message` named
`crate::AgeMessage`, whose module imports `shard`. `LinkMessage` then added the same path again, so `tests/imports.rs`
follows re-exports.

## Evidence

Before and after each of the four steps, the simulator printed identical totals for 200 random seeds and 100 seeds with
`--mass-loss`. Speed was not measured.

## What remains

`LocalShard` is still one large type, and `Context` has as many public fields as before. `context` and the modules that
add methods to it, such as `divergence` and `work_shares`, still import each other.

## Recovery and the replica's status

A model's review counted ten predicates in 23 files that implied a replica's status, and five booleans in `rejoin`.

| Question | Chosen | Rejected without building it, and why |
|---|---|---|
| Who may receipt, promise or vote | `ReplicaStatus`, with five variants, which `Recovery` computes on each call | A stored status. The lease, the disk's space and the incarnation change without an event in the shard |
| The booleans of a verification | One enum with four states. Only those combinations were reachable | |
| The input of `Recovery` | `OwnLog`, an owned snapshot. A closure builds it, so a member that has passed its checks never does | A borrowed view, which would forbid sending while it lives. A view with all of `Context`, which would only rename the large type |

The rules are unchanged, and now have unit tests without a pool. `Recovery` took 22 methods from `LocalShard`, `DiskSpace` 8, `Exports` 4, and the lease wait 4.
About 45 of the rest only read the ledger and the descriptor. They could form one more type, but every file calls them.

## The log, reports, forks and requests

`LocalShard` still had 379 methods. Most of those in forks, forced seals and transfers only read the ledger, but their signatures allowed any change.

| Part | Now | What it can no longer reach |
|---|---|---|
| Term openings, branches, transfer targets, tail replies, a commit's growth | Functions of `ShardLog`, a borrowed view of the ledger, the membership and the lineage | The role, the clock, the reports and the outbox |
| Members' reports | `ReportTable`. Eight files had read its map, and only some had checked the incarnation | |
| Evidence | `ForkSet`, with the log and the promises as inputs | The role and the queue |
| The two lists of resume requests | `ResumeRequests`, which returns tokens | `Context` |
| Witnesses, donors | `WitnessSearch` and `Donors`, borrowed views of one campaign | The rest of the shard. They keep `Context`, because `is_down` starts probes |
| Lost values | `LostValueReports` decides from hashes and holders | Everything else |

That leaves 316 methods. Ten of them are one-line shorthands for `ShardLog`, because most files call them. Full disks, retries and page records already had their own types.
The traces of 40 random seeds, and of 40 with `--mass-loss`, were identical byte for byte before and after. Speed was not measured.
