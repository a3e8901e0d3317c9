# Written bytes, and the speed of one upload

## Where the bytes go

Six nodes, `uniform` with 2 KiB values, about 500 MB, both versions at the same time on a shared machine. Bytes per saved byte:

| Load | Entries | Padding | Zeros | Checkpoints | Compaction, before → after | Total |
|---|---|---|---|---|---|---|
| 1,500 a second, then 90 s idle | 6.95 | 2.25 | 1.55 | 0.05 | 2.3 → 0 | 13.2 → 10.8 |
| 6,000 a second, then 70 s idle | 6.64 | 0.09 | 0 | 0.01 | 0 → 0 | 6.8 → 6.8 |

`growth` at 9,000 a second had 7.5 before and 7.6 after. At 500 a second on 16 nodes it had 24, because nearly every update has its own sync.

A writer's values and the events are a fifth of the log, and an eighth was enough to copy a segment. The threshold is now a half unless space
is short. The pool then kept 3,463 MB instead of 3,215. A node that fills up still does the copy.

**Wrong guess:** that any run would show the copy. The first two did not. Their commits were so large that holes freed the writer's values.

## Why the zeros and the padding stay

Device bytes per byte, and write operations per sync, on a loop device with ext4:

| Batch | Journal: zeros | No zeros | No journal: zeros | No zeros |
|---|---|---|---|---|
| 2.5 KB | 4.07, 2.0 | 5.67, 2.6 | 4.00, 2.0 | 3.65, 2.6 |
| 8 KB | 2.70, 2.1 | 3.04, 3.0 | 2.64, 2.1 | 2.02, 3.0 |
| 16 KB | 2.29, 2.1 | 2.02, 3.0 | 2.24, 2.1 | 1.50, 3.0 |

Dropping the zeros would lower the process's count, which omits the journal, and raise the device's. The threshold of 8 KiB is right for the usual file system.
Only fewer syncs reduce the padding: 7.5 needs about 40 KB per sync, which a mean node receives in 170 ms. That delay was not added.

On a full-size node, checkpoints add a third. Rarer ones lengthen the restart, and incremental ones were not built.

## One upload

The writer's core thread took 4 to 6 ms per MB: it encoded, encrypted and sent each chunk five times. The links now share one frame, and other threads encrypt
and send large frames. The two changes were measured only together. Uploads of 256 MiB, alternating, at a load average of 11:

| | Before | After |
|---|---|---|
| Core thread's CPU per 512 MiB | 2.0–2.5 s | 0.64–0.76 s |
| MB/s on tmpfs | 241, 279 | 681, 752 |
| MB/s on the disk | 166–264 | 228–339 |

Six `dd` processes write 271 MB/s each to that disk, so 500 MB/s needs more than one disk.

Moving whole bulk connections to another runtime was rejected: reading on the core thread is what bounds its inbox.
