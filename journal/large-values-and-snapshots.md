# Large values, removal and snapshots without help from replicas

The aim was to build all three from ordinary records, so that receipts, repair, audits and quotas cover them unchanged.

## Collecting abandoned chunks

An upload deadline plus a grace period is the simple rule, but a paused uploader then commits a manifest whose chunks are
gone. A marker record with one compare-and-set (close or abort) decides that race without clocks. One case remains: the
marker is closed and the manifest has not arrived. The marker names the manifest's request id, and the collector waits for
a certified head of that shard that is too late for the id.

Two first drafts were wrong:

- Chunk keys held only the upload id. A user who may write but not purge could then forge an aborted marker for another
  value's upload, and the collector would destroy it. Chunk keys now hash the object's key, and the collector always checks
  that key's history.
- Purge first wrote an intent record, to survive a crash between the record and its chunks. A lab over its quota cannot
  write one. Chunks now go first and the record last, which needs no intent. An abort has the same problem, so an empty
  marker is admitted over quota.

## Snapshots under load

Replicas prove only against recent heads, so the pages of one shard come from different heads, and storing them as they
are gives a state that never existed. Pinning trees in replicas would fix that, but it touches checkpoints, splits and
learners. Instead the client fixes one head per shard first, and adds the proved history of each record that changed
later. The price is a full header scan and 231 bytes per record (1 million 8-byte keys), where a pinned root is constant.

Old versions are immutable, so they were first read from one replica. A test then exported a value that had just been
purged: replicas served removed bytes until compaction, and a lagging one always can. Such reads now prefer a quorum and
accept one replica only after a second.

## Timing every command

Six one-node labs on a shared 32-core machine with a load average of 60 to 100.

| Finding | Cause | Change | Gain by itself |
|---|---|---|---|
| `rm -r --purge` hung | The watermark queue's fair mutex passed to a listing that a full buffer had stopped polling | Waiters hold nothing; only the running write does | finishes |
| Version 1 of a key with 100,000 versions took 25 s | A replica walked the chain from its latest link for each page | Replicas remember where a page ended | 0.7, 1.0, 4.9 s; `history` from 28 s to 1.3, 1.2, 0.7 s |
| A cold `get` used 69 ms of CPU | aws-lc gathers CPU jitter entropy at start-up | Seed from the operating system | 36 ms (median of 21, alternating) |
| It still used 36 ms | 32 runtime threads | Four threads | 15 ms (same runs) |
| `ls` waited for each page | No read-ahead | A task reads one page ahead | 559,230 keys: 3.2, 3.2, 3.1 s to 2.8, 2.7, 2.7 s |
| `rm -r` deleted 4,400 keys a second | 256 deletes per commit and watermark fsync | 4,096 in flight | 21,000 a second (one run each) |

The first history cursor matched only the exact next link. It gave 0.8 s in one run and 5 to 6 s in two others, probably
because the client changes replicas between pages. A cursor now serves any later link of its chain. The remaining 4.9 s
run is probably two concurrent scans that took each other's cursors, so an exact match is now preferred (not timed again).

A wrong guess: an upload of 4,313 small files and one of 2 GiB peaked at 327 MB, against 57 MB for the large file alone.
Releasing each small file's 1 MiB read buffer only brought that to 293 MB. The rest is not explained.

## Which chunks are garbage

The collector read only a manifest's top level. Above 16,384 references that level names only index chunks with a `part_id` of
their own, so every data part was purged. The existing test completed as an admin, whose own clean-up knew the parts; only an
uploader without the purge permission leaves the work to the collector.

Adding the parts to the marker would have fixed that case alone. A marker can be overwritten or rolled back, and two versions can
name one upload, so completion, abort, collection, expiry and purge all start from the key's retained versions instead. That costs
one history read per removal and per multipart completion, and none for other puts.

## Snapshots for scoped users

A replica of a snapshot's chunk may hold no other record of it, so it cannot look up the snapshot's namespace. Refusing all
snapshots would take their own namespace from scoped users, and moving the chunks would change a stored format. The `part_id` in a
chunk key was random, and is now a hash of the namespace. Snapshots of all namespaces stay refused, because their index names keys.
