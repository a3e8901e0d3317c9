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
