# Erasing damaged data

## Problem

No purge reaches a file without a readable block, or a quarantine. A model acting as tester showed a purged value in such a file, and a replica that stayed behind at an expiry because of it.
[Earlier](quarantine.md) we had rejected both repairs: replacing the file would make a brief outage of the device permanent, and a store that does not open cannot show which shards it holds.

## Options for the file, by reading

| Option | Result |
|---|---|
| Report a stalled disk, so that the shards move away | Does nothing in a pool without a spare node, and the node's own lab's index stays |
| Copy the affected shards again in place, and then delete the file | Nothing can list what an unreadable file holds, and no peer has its head blocks or archive entries |
| **Treat it as any other damage, once it has lasted for `repair_grace_ms` and all other replicas have reported their copies** | Chosen. The restart, the quarantine and the new incarnation all exist, and nothing is erased yet |

It costs a copy of the whole store for one file. Two nodes with such files would each see the other as healthy, so reports carry a flag, and the lower id goes first.

## Options for the quarantine, by reading

| Option | Result |
|---|---|
| Erase it once the node's current shards are healthy | If all holders of a shard are destroyed, nobody tells the node about that shard, and it erases the last copy |
| Keep a list of the shards beside the log | Another synced file, which the same damage can hit, and old quarantines lack |
| Ask every owner | Traffic that grows with the pool, and one offline lab blocks it |
| **Also have a directory node of the own lab scan all lineages** | Chosen. It takes 256 shards per step, so no step is long |

A quarantine stays for the operator if a possible loss may concern it, also after `accept-loss`: it may be the only way to get those writes back. The same holds for archives of abandoned writes.
A lying or failed co-replica delays the erasure. I accepted that, because a liar can keep the purged value itself.

## A wrong guess

Two scenarios seemed to show that a needed quarantine was erased. The test disk's search for a value skips subdirectories, so their check could not see the quarantine at all.

## Review

A model that did not write this reviewed it, and found no way to erase a last copy with one liar, after splits or moves, or in a quarantine of an earlier release. It found three gaps in the tests:

- Neither check had a switch. Without `await-other-copies`, `keep_store_while_replica_is_down` fails on 3 of 3 seeds, as does `keep_quarantine_with_last_copies` without `keep-needed-quarantine`.
- `purge_value_in_unreadable_files` passed without the first check, because two simultaneous replacements need no forced seal. It now requires a shard between them.
- The test of an expiry had been changed to stop two replicas only after the replacement. In the original order the expiry still waits, so that order is an expected failure again.
