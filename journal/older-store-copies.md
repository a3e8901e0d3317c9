# Recognizing an older copy of a node's store

**Problem.** `store-id` names a store and all its copies. [An original below a mount point](bugs/used-store-below-mount-point.md) and
[a pool from backups](bugs/restored-pool-hides-loss.md) passed for current, although the node directories had seen the later state. The options were compared by reasoning; only the last was built.

| Option | Result |
|---|---|
| Inode numbers, file times or mount ids | They miss a snapshot or a rollback in place, and refuse a legitimate move |
| Only the log position, with a new incarnation if the store is behind | Three replicas that start before their mounts would cause a forced seal, and so give up writes that their disks hold |
| Only the log position, with a refusal | A disk that has dropped its last batch at a power loss would need an operator, although no later copy exists. The log must also be replayed before the check |
| Only a counter of starts | It misses a backup of the last run |
| The position, synced every few seconds | It misses the last seconds before a crash, and adds syncs to a shared disk |
| A generation that refuses, and a position that changes the incarnation | Chosen |

**The generation** is a file's name, so it has no block that could be damaged, rises on a full disk, and is checked before the store changes. It rises in the store first, so a crash never leaves the record ahead.

**The position** is one `pwrite` of 76 bytes per batch, after the log's sync and before any receipt. It is not synced, so it is exact after a process crash and can lag after a power loss.

**Compatibility.** Release 0.5.0 ignores both new files, and `store-id` is unchanged, so they need no level.

**Accepting a backup** reuses `node replace-disk`, which already declares the latest store lost. It only creates the file `rollback`.

**Remaining.** After a crash, a copy from that same run is not refused but gets a new incarnation. If three replicas start from such copies while their latest stores still exist, the pool reports a possible loss.
