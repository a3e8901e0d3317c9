# Conflicting node lists

## Problem

A root key that signs two successors splits the pool's view of that lab for good. A receipt of a worker that only the requester knew
stopped the requester's receipt shard, and a node that was draining in only one view blocked every repair and split beside it.

## Options

| Option | Result |
|---|---|
| Merge both chains | Bounded state cannot converge under unlimited lists, and an old root key could then retire its lab's nodes |
| Leave a lab with such evidence out of placement | A stolen old root key would remove an honest lab for ever. Lists under a replaced key diverge without such evidence |
| Replicas skip the check of the worker | Receipts of invented workers would be stored, against P4 |
| The receipt carries a proof of its worker | Chosen. No bytes for a founding node; otherwise about 150, plus 32 per doubling of the lab and 100 per root key rotation |
| Replicas accept any of the first six labs for a failed replica | Chosen. Views that differ in one lab share five of those six. A lying owner gains one choice between two labs per failure |

## What remains

A forced seal without a quorum still depends on the verifier's lists: they must retire its gone replicas
([open bug](bugs/conflicting-lists-block-forced-seal.md)). The proof of a worker exceeds the metadata limit after about 35 root key rotations of its lab.
