# Local files: changes, deletions and durability

`put` saved a file that was truncated while it was read. `sync --delete` deleted the keys of an unmounted disk, and never copied a new
executable bit, a new time, or a change between file and directory. No output file had an fsync.

Figures are seconds for 10,000 files of 4 KiB in 20 directories, in three alternating runs on ext4, at a load average of 55 to 90 on 32 cores.
db20a57 is a release build and the others are development builds, so only large differences count.

## Durable output

| Design | `sync` down | `verify --extract` |
|---|---|---|
| db20a57, no fsync | 0.94, 1.08, 1.01 | 0.77, 1.03, 0.79 |
| An fsync of each file and of its directory, in sequence | not built | 42.6, 55.9, 14.3 |
| 4 concurrent fsyncs, each directory once | 7.4, 8.3, 7.1 | not built |
| 64 concurrent fsyncs, each directory once (chosen) | 3.3, 3.0, 2.7 | 8.9, 6.8, 5.1 |

One `syncfs` per batch was not tried: it waits for every other user's writes. Copying only the mode of a replaced file was the first plan,
and exposes data: mode 640 under another group, or without the ACL whose mask the group bits were, gives access to new users.

## Which files have changed

| Option | Result |
|---|---|
| Size and modification time, as before | Misses new contents with a restored time, on every later run too |
| Compare the file's ctime with the object's commit time | Depends on two clocks, and reads a downloaded tree on every upload |
| Always compute the checksum | Right, but reads all data on every run |
| Remember a hash of inode, size, both times and checksum per file (chosen) | A lost entry costs one read. An unchanged upload took 0.16, 0.25, 0.13, against 0.12, 0.13, 0.17 |

A write in the clock tick of the previous one need not change a timestamp, so a reader first waits for that tick to end: at most 10 ms, or 2 s
on a file system with whole seconds. A change of attributes alone uploads the value again, because versions share no chunks.

## Unmounted disks

| Option | Result |
|---|---|
| Refuse an empty source | Misses a mount point inside the source, and one into which a job has written |
| Refuse every empty directory | Never copies the deletion of a directory's last file |
| Limit the share of deleted keys | Misses a small disk, and refuses a large cleanup |
| Remember each directory's inode and the mount points (chosen) | An emptied directory keeps its inode, and an unmount reveals another. Without the state, every empty directory is refused |

At first, another disk with files at the same path still counted as the source. Each mount point now has an identity: its root's inode
and birth time, and the UUID that udev lists. The device number changes between mounts, and so does `f_fsid` on XFS and FAT. Requiring
every directory to keep its inode would refuse a source that is deleted and generated again. A run without `--delete` confirms no new disk.

A write to a dirty page of a memory mapping changes no timestamp. Hashing every file twice would double the reads, and an fsync of each
costs a device flush. A read lease shows in three system calls that a file has no writer. Otherwise `sync_file_range` write-protects
the pages, so that the next write faults. That has no effect on tmpfs and overlayfs, where the file is hashed before and after. Not timed.
