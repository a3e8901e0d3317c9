# Changing a pool's settings without global agreement

## The problem

The pool id is the hash of the founders and their settings, so quotas, tiers, weight caps, the grace period and the repair budget could never change. A model that
tried release 0.4.1 as an operator filled a quota of 5 MB with headers, and had no way out but a new pool. A lab that entered with two pilot machines was capped at four machines' share for ever.
Each decision also needed 31 of 60 signatures in series, and one drain after 3 of 4 signatures voided a proposal.

## Options

All were weighed by reading; none has a cost that is worth timing.

| Option | Result |
|---|---|
| Raises only, merged by maximum | Order never matters, but a grace period or a repair budget must also go down |
| One signed change per field, highest sequence wins | Nodes keep and gossip one certificate per field, and two valid changes can combine into a tier table that nobody signed |
| **One certificate with all settings, highest (number, hash) wins** | One certificate at any time. Two proposals from one state conflict, so the second must be signed again. Chosen |

The existing reservation by a quorum of labs orders amendments with admissions and removals, so `pool publish` refuses the loser before any node sees it. The hash only
makes nodes converge if a member gossips a complete certificate without that command.

## What must not change

Each setting's readers were checked for a node that is one amendment behind.

- **The lease period was derived from the grace period.** A forced seal waits for the leases of retired replicas. Had an amendment shortened the grace, the seal would have waited
  16.5 s while replicas that were cut off, and so had missed the amendment, still voted for up to 10 minutes: a stale read. The period now comes from the founding settings, and only
  `Membership` exposes it. `shorten_grace_before_retirement` is that case.
- **The sites' caps** are computed from the weights at entry, which used the lab's cap. They now use the cap at entry.
- **Tiers only rose,** except after a removal. An amendment counts as such an event, so a higher threshold takes effect.
- **The number of sponsors** verifies old certificates, so it stays.

## Drains during a proposal

Each sponsor recomputed the new lab's first replicas and demanded the same nodes, so that the proposer cannot choose them. Any drain changes a weight or a node.
Tolerating one differing lab would have let a proposer place itself. Instead the labs now follow from the weights at entry, which never change, and any node of a selected lab is
accepted, because the lab is the unit of trust. If the present weights place the shard elsewhere, it moves while it is still empty.

A model that did not write this reviewed it by reading. The manual said that a node which has missed an amendment can only refuse more, but it also admits writes under a quota that was lowered.
