# Model-checking reconfiguration

## Problem

The earlier protocol model covered one descriptor. It treated a certified seal as the end of the world, so nothing had
checked a parent and its successors running together, splits, or members that join without data.

## Rules checked

- A node activates a successor only on a certified seal, and then never votes or answers reads in the parent.
- In the successor each member starts with the seal as its last head and the seal's term as its promise.
- A member may promise before it has the data, but receipts only with it.
- Only the process that signed the seal continues its term. The owner's vote there needs the seal's signer.
- A lagging member may jump to a certified head by state transfer, even below its promised term, without a receipt.

`model/` uses stateright. There is no network state: any signed message arrives at any time or never. Each descriptor has
one stateless liar, and the owner has two nodes. The invariants: no saved write is lost, no read can return a stale head,
and two honest replicas hold the sealed data.

## Results

| Reconfiguration | 1 failover, 1 put | 1 failover, 2 puts |
|---|---|---|
| `split` | 1,090,720 states | 13,650,064 |
| `keep-replicas` (a group change or an acceptance) | 273,572 | 1,664,791 |
| `move-one` | 1,456,331 | 9,373,754 |
| `move-all` | 1,104,498 | 7,345,873 |

No run found a violation. **No complete run with two failovers finished**: `move-one --failovers 2 --puts 0` exhausted a
25 GB limit breadth first, and timed out after 15 minutes depth first. The simulator covers several failovers per seal, but
not exhaustively. Also not modelled: a third generation. `forced-seals.md` has a second model, with forced seals, a fork and progress.

Each mutation causes a violation (`move-one`, 1 failover, 1 put; the search is parallel, so trace lengths vary):

| Mutation | First violated invariant | Steps |
|---|---|---|
| `activate-uncertified-seal` | copies | 5 |
| `count-receipts-across-terms` (`split`, 2 failovers, no put) | copies | 16 |
| `put-after-seal` | saved writes | 6 |
| `hide-seal-from-reads` | reads | 16 |
| `skip-successor-failover` | reads | 19 |
| `any-owner-node-votes` | reads | 18 |
| `any-owner-node-answers-reads` | reads | 21 |
| `learners-vote` | reads | 6 |
| `receipt-without-data` | copies | 11 |
| `transfer-resets-promises` | copies | 14 |
| `transfer-drops-tail` | copies | 6 |
| `ignore-replica-incarnation` | reads | 19 |
| `ignore-signer-incarnation` | reads | 18 |
| `reactivate-deleted-parent` | reads | 9 |
| `delete-before-handover` | copies | 6 |

Four conditions were missing from the rules as first written, and mutations show that each is needed:

1. "Jump to any certified head" is too wide. The head must be above the member's last one, and promises must survive.
2. A node that deleted a shard's state must never create it again from the descriptor.
3. The seal's signer counts only under the incarnation that signed, although no descriptor names it.
4. Old members keep their data until the successor's members hold it.

## What failed

- The first version did not finish `move-one` in 25 s, and needed 4.2 million states for `split`. Dropping steps that
  only restrict a member (promises that no candidate can use, transfers where a receipt is possible, an early
  activation by a leaving replica, the writer's index fetch) cut that to 1.1 million. These were not measured separately.
- I expected `count-receipts-across-terms` to need three failovers, and that run timed out. Two suffice.
