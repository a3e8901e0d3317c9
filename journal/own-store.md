# A node uses only its own store

Models found these bugs, and designed and tested the change.

## The problem

A node formatted any empty data directory, and opened its files by path. A model that acted as an operator got these results from release 0.4.1:

| Steps | Result | Runs |
|---|---|---|
| The three replicas of a write start before their disks are mounted, and later with them | A possible loss. After `accept-loss` the write is gone, although every disk returned | 3 of 3 |
| The same, but they stay stopped until the mount | No loss | 2 of 2 |
| The disk is mounted over a running node | The node writes its new store's segments into the real one. `status` says healthy, and the next start quarantines the store | 6 of 6 |

An empty directory cannot show whether the disk is lost or late. Only the operator knows.

## Where the answer is kept

| Option | Why not |
|---|---|
| A flag that the node has had a store | It accepts the node's earlier store below the mount point, which is a rollback |
| A marker file in the data directory, as in Garage | It needs a second identity beside `identity`, and copies from earlier releases lack it |
| A permission file that `replace-disk` leaves for the next start | The start may see another directory than the operator did, and formatting, recording and removing the permission are three steps on two file systems |
| The last log position, beside `node.toml` | It refuses every restored backup, which is safe and must keep working |
| The hash of the store's salt, beside `node.toml` (chosen) | |

`replace-disk` formats the directory itself, and deletes the record. A start without a record adopts the store that it finds, and never formats an empty directory.
That one rule covers a new node, a node of an earlier release, and a crash between any two steps. A store that replaces a damaged one keeps the salt, so the record need not change with it.

The cost is one command per replaced disk. A corrupt `identity` needs that command too, where the node used to recover by itself.

**A wrong first design.** `node add` formats a store, and an operator may copy that to the real disk and mount the disk over it. Both then had one id, and a start without the mount
found an empty store of the right node. The first start therefore gives an unused store a new salt. A copy of a used store still shares its id, like any backup.

## The opened directory

The store uses `openat`, `renameat` and `unlinkat`. Spill files and the job service take paths in many places, so they get `/proc/self/fd/N`. A sandbox is another process, and gets the resolved
path of its read-only inputs, whose names are random.

Once a second the node compares its directory with the one at the path, and stops if they differ. A check per batch would gain nothing: until the stop, receipts are durable on the node's real disk.

## Review

A model that did not write this reviewed it as an operator, with `node run`: copied, read-only and symlinked directories, upgrades from 0.4.1 with and without the mount,
and a mistaken `replace-disk`. No saved write was lost.

In release 0.4.1 a store and its unused original have one id, and no record exists yet. A first start without the mount therefore adopts the original, and the node then refuses its real disk.
That error offered only `replace-disk`, which gives the data up. It now also says to delete `store-id`.
