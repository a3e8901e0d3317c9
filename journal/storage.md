# Storage: a segment log against an embedded store

All runs up to "The write path with 120 nodes on one disk": the 32-core VM with ext4, shared with other builds and tests (load average 35 to 140). Wall
times varied several-fold, so decisions rest on CPU time and bytes, which the load inflates too.

## Problem

A node syncs before every receipt, often for a single 1 KiB update. It keeps every version, has values
of up to 4 MiB, and shares a machine with up to hundreds of nodes. The Merkle tree is already an ordered
index in memory, so a store's own index is pure overhead.

## Options

`cargo run --release --manifest-path experiments/embedded-store/Cargo.toml -- ENGINE VALUE_BYTES BATCH COUNT`
writes random 32-byte keys with one `fdatasync` per batch, then checks 20,000 reads. fjall 3.1.14 has
compression off and otherwise default settings; `fjall-blobs` separates values. Ranges cover three
alternating runs. This compares the engines only: the log's checkpoints are not included.

| Value, batch, count | Engine | CPU µs/put | Puts/s | Bytes written per byte | Get µs | Peak MiB |
|---|---|---|---|---|---|---|
| 1024, 1, 3000 | log | 55–102 | 1,336–5,160 | 6.2 | 1.9–2.4 | 2 |
| | fjall | 118–162 | 993–1,943 | 5.1 | 1.2–1.6 | 4–6 |
| | fjall-blobs | 141–211 | 671–1,649 | 5.1 | 1.0–1.6 | 4–5 |
| 1024, 100, 300000 | log | 3.3–4.2 | 85k–144k | 1.1 | 2.7–4.7 | 47–48 |
| | fjall | 10.9–13.3 | 29k–76k | 1.9 | 14–16 | 156–158 |
| | fjall-blobs | 13.5–14.2 | 50k–68k | 2.0 | 14–25 | 154–155 |
| 204800, 8, 2000 | log | 269–1,067 | 582–1,119 | 1.0 | 26–51 | 5–6 |
| | fjall | 725–1,596 | 515–781 | 1.9–2.4 | 69–93 | 158–202 |
| | fjall-blobs | 517–1,353 | 572–868 | 1.8–1.9 | 49–108 | 135–136 |

The log won on CPU and memory. fjall wins reads that hit its memtable, and writes less for single puts
because it prewrites no zeros. The price is our own recovery and compaction code.

## Design choices

- **Stable positions.** Moving live entries to the log's end would rewrite every chain link that points
  to them. A packed segment keeps an extent map instead (16 bytes per extent), and compaction parses nothing.
- **Explicit frees, released by a checkpoint.** Asking whether an old value is live needs a chain walk.
  Frees are idempotent ranges, so their progress needs no logging.
- **No segment recycling.** History is kept, so few segments become free, and a recycled file would keep
  purged bytes. Prewritten zeros give small batches the same overwrite path. Recycling was not built.
- **Head hashes on disk.** At 64 bytes per commit, a shard with 1,000 commits a second would take 5.5 GB
  of memory a day. Blocks of 256 leave 72 bytes each in memory.
- **Transfers go newest link first, behind a proof.** Oldest first is easier to store, but nothing could be
  verified before the last page, so a liar could fill the disk.

## What each change gained

| Change | Before | After |
|---|---|---|
| Prewritten zeros (`experiments/sync-cost`, CPU per 2 KiB sync, median and range of 5) | 259 µs (187–325) | 150 µs (108–219) |
| Zeros in 4 KiB writes, not one of 512 KiB (first case above, 3 alternating runs) | 100–128 µs, 157 bytes accounted per byte | 55–102 µs, 6.2 |
| Replay inserts leaves in batches, not one tree version per commit (3.3 million records, 917 MB of one-update commits; one warm and one cold restart each) | 10.7 and 11.0 s | 4.3 and 5.2 s |
| Header hashes in SIMD lanes (`measure_store --record-count 120000`, µs per applied insert, 3 alternating runs) | 7.1, 7.1, 5.7 | 7.0, 6.1, 5.1 |
| Value hashes in SIMD lanes (the same) | 6.0, 6.0, 5.8 | 3.9, 3.8, 4.1 |
| The exporter no longer verifies its own proofs to find the resume key (550,000 keys, one run each) | 2.7 s | 2.4 s, within the noise |

## Wrong guesses and failures

- The first restart figure was 1.2 s, because the run happened to end just after a checkpoint. The worst
  case missed the 10 s target. The benchmark now fills the log to the checkpoint threshold first.
- One large write of zeros looked cheapest. The kernel then accounted 157 KiB of writes per 1 KiB batch,
  which fits large page cache folios being dirtied whole. `sync-cost` could not resolve this difference, nor
  the sync marker's cost (145 µs without it, 154 µs with it), under that load.
- `O_DIRECT | O_DSYNC` took 109 µs (64–137) against 150 µs. It was not adopted: reads of fresh records
  would go to the disk, and the sync marker would need a second synchronous write.
- A fixed 64 MiB reserve was too small: a purge frees nothing before the next checkpoint, which takes 300 MB
  at 3.3 million records. The reserve now includes it.
- Reclaiming at 1/8 of the disk use allowed, by calculation, 1.6 times the value bytes with one update per
  commit. At 1/32 the measured ratio is 1.41.
- Reclaiming eagerly looked free on one node. With 120 nodes on one disk and shards moving, each dropped shard
  caused a checkpoint and compactions that copied 7 bytes per byte freed: 1.1 GB/s of writes for 15 MB/s of
  load. A node now tolerates 32 MiB of garbage, and a drop alone triggers nothing.
- The leak check tolerated 200 bytes, and failed once that threshold changed, on 378 bytes of freed entries
  that were too few to trigger a checkpoint. It now forces a checkpoint and requires zero live bytes.
- Eight durability steps were removed one at a time (four syncs, the sync marker, truncating a torn tail,
  the checkpoint's wait for the log, freeing orphaned entries). Tests caught seven. Truncation got its own test.

## Remaining cost

The store's own code is a small part of the profile.
Before the SIMD lanes, BLAKE3 took 23% of the samples, tree code more than
20%, and copies and CRC about 10%. An overwrite adds one `pread` for the previous header. With one
update per sync, the kernel's `fdatasync` path costs more than everything else together. An index
transfer does one random `pread` per key at the source.

## The write path with 120 nodes on one disk

The main job wrote 26 KB per 1 KiB update and saturated the disk first. The floor is six members' values and
headers, 7.9 KB, or 400 MB/s at 50,000 updates a second. The disk takes 1.8 to 1.9 GB/s in large syncs
(`sync_cost 4 8000000 0 2`). With small ones, latency rose sharply near 30,000 write requests a second.

`experiments/sync-cost`, `sync_cost 120 130000 30000 1`: 120 processes, 520 MB/s in all. One run on a quiet machine.

| Way to write | CPU per sync | Latency | Bytes written per byte |
|---|---|---|---|
| Zeros ahead in 4 KiB writes (the earlier way, then up to 64 KiB per batch) | 422 µs | 9.7 ms | 1.90 |
| Plain append | 261 µs | 1.3 ms | 1.09 |
| The same without the sync marker | 250 µs | 1.1 ms | 1.09 |
| **`fallocate` ahead** | 197 µs | 0.8 ms | 1.06 |
| Recycled file | 159 µs | 0.6 ms | 1.06 |
| `O_DIRECT`, `O_DSYNC` and `fallocate` | 140 µs | 0.8 ms | 1.06 |
| `O_DIRECT`, `O_DSYNC` and a recycled file | 123 µs | 0.6 ms | 1.06 |

Direct I/O would save 57 µs on 4,000 syncs a second, a quarter of a core. But every overwrite reads its predecessor's
header on the main thread, so it needs a cache of our own. Recycling needs free segments, and retained history leaves
almost none. Both exist only in that experiment. This disk's ext4 has no journal, and zeros gain nothing on it even
for 2 KiB batches (140 against 126 µs). They remain for small batches because a journaling file system commits each
conversion of an unwritten extent. That benefit was not measured.

Single runs on the shared machine, unless marked quiet:

| Change | Before | After |
|---|---|---|
| Certificates logged once a second per shard, on a writer (calculated) | about 1.2 KB per commit | 1.2 KB a second |
| Successions in the log instead of the metadata | about 12 MB in each checkpoint and in memory | 16 bytes each |
| Fewer checkpoints and compactions while the log is busy, and the three fixes of moves below (written per update, main job) | 21 KB at 30,000 a second | 10.3 KB at 20,000 |
| A value next to its record: system calls per proved value | 2 | 1 |
| A replaced replica stops following its successor (200 KiB puts a second, three runs) | 678–775 | 1,254–1,403 |
| Head hashes in separate blocks: longest step on the main thread | 90–99 ms | 2.4 ms |
| The same: worst restart, 3.3 million records | 5.3–6.9 s | 3.8 s |

Not measured alone: the background thread and its pauses, jitter, evicting checkpoint pages, `O_NOATIME`, a hash map of
shards, fewer allocations per commit, batched hashes in replay, and keeping a response's buffer. With them, the log's
thread took 2.8% of the main job's CPU.

### Wrong guesses

- **That zeros and certificates were the amplification.** With both fixed, the main job still wrote 26 KB per update.
  Checkpoints had grown with the successions, and compaction copied every segment once, because events and a writer's
  values make a fifth of it garbage. That copy now waits for a quiet log. The price is space: 1.73 bytes per value
  byte with one update per commit under load, against 1.44 afterwards. An 8 s run now contains no compaction at all,
  so its 10.3 KB leaves out the deferred copy. A second log for short-lived entries would avoid both costs. It was not
  built, because each batch would need two syncs.
- **That copies limited 200 KiB puts.** A third of the written bytes were state transfers that nobody needed.
  1. A replica that a move had replaced counted as a new learner, and chased the successor for as long as the load lasted.
  2. A replica 150 ms behind fetched commits that were still in its socket. This was fixed first, and its gain was
     within the noise of the other two.
  3. `--shards` did not wait for moves inside a lab, so those ran during the measurement.
- **That erasing a dropped shard's tail was harmless.** It counted as a purge, so each move forced a checkpoint and a compaction.
- **That the allocator caused the 90 ms step.** Evicting a block of head hashes rehashed all later ones. Logging
  certificates once a second made that quadratic.
- **That evicting synced pages would speed up large puts.** Fresh page cache pages cost this VM up to 4 ms per MB, but
  the rate was 749 a second with eviction and 808 without (quiet, before the fixes above).
- **That a 32-bit checksum could locate a flipped bit.** One torn 4 MiB value in 128 would pass for repairable.

### Ranges

After the change above, reading the 100 records is still about 18% of a range's CPU, checksums 3%, copies in user space
11%, and the client's hashes 6%. Memory-mapped segments would remove most of the first item. They were rejected because
an unreadable sector would kill the node with SIGBUS instead of causing one repair. A cache of decoded records would
help only key sets as small as the benchmark's. Neither was built.

etcd's range rate depends on its build and its garbage collector: 4,600–6,900 a second with conda-forge's 3.4.16, 10,900
with Debian's 3.4.23, and 13,800 with that and `GOGC=800` (quiet, one run each). `compare etcd` now sets `GOGC`.

## Disk use with one update per commit

Such a load took 1.73 bytes per value byte, against a target of 1.5. Of about 750 extra bytes per 1 KiB value, the commit's
event had 345, the record 220, the checkpoint 95 and the head log 64. Compacting under load reaches 1.44, but writes every
byte twice. Shorter entries save space and writes together:

| Change | Bytes saved per update (calculated) |
|---|---|
| A commit of puts omits its term, signer, sequence and log root, which the log determines | about 150 |
| A commit of one put omits its batch root, which replay computes from the record | 32 |
| Records use LEB128 and relative positions, despite a new field | about 50 |
| Head blocks omit their three lowest inner levels | 28 |

Together, measured: 1.72–1.73 to 1.45–1.47 for the store alone, at the same CPU per commit (three runs of both versions side
by side), and 1.68 to 1.43 on the replicas of a real pool (one run; 48 shards, 2,000 updates a second for 15 s).

The price is replay time. In those three runs, at a load average near 70, the worst restart took 5.9–12.3 s (median 6.6)
against 4.0–9.1 s (median 5.3). A quarter of it is serial BLAKE3, mostly for log roots. Storing them would raise the ratio to
nearly 1.5. Keeping each commit's leaf from its first read until it settles gained nothing measurable, and was dropped.

Shards so slow that each commit logs its own certificate add about 370 bytes per commit
(calculated); a node with many of them still exceeds 1.5 until its log is quiet.

## CPU per small commit

A sync is three system calls: the write, `fdatasync` and the marker. In a profile of `uniform` at 6,000 updates a second
(120 nodes, shared machine), the log's thread had 15% of the samples of nodes and clients, and the store's code on the main
thread 3.6%. Both are flat: the largest symbol is the virtual disk's doorbell, a tenth of the log's thread.

`experiments/sync-cost`, five variants at the same time with 24 processes each, which cancels the machine's noise. CPU per
sync, ranges of three runs:

| Way to write | 2.5 KB every 8 ms | 25 KB every 25 ms |
|---|---|---|
| **Zeros ahead** (small batches) | 134–145 µs | 178–187 µs |
| **`fallocate` ahead** (large batches) | 149–150 µs | 190–196 µs |
| The same without the marker | 142–148 µs | 184–188 µs |
| `O_DIRECT` and `O_DSYNC`: one system call | 118–133 µs | 137–147 µs |
| The same in a recycled file | 114–118 µs | 119–131 µs |

Nearly all of it is the kernel's write and flush requests. Deferring the marker would save 0.5% of an update's CPU, and direct
I/O 1.5% to 4% before the cost of a read cache of our own. Neither was adopted. Syncing on the main thread would save two
wake-ups, but a slow disk would then stop reads and pings; it was not built. Only fewer syncs help, which the rounds of a busy node provide.

## Damage or a torn write

A synced batch whose marker a power loss dropped, and which then has two bad bits, passed for a torn write. A second sync
for the marker would double the latency. A new incarnation after every torn write would force seals after each power loss
of the pool. A torn write leaves whole sectors unwritten, though, and those read as zeros. An invalid entry without one now
causes a new incarnation. The data stays, so a wrong verdict loses nothing.

The first version also accepted an entry that merely ends in zeros, as after a partial write. A test showed that a flip can
clear the last byte, and promises end in zeros anyway. Without that rule, the simulated disk had to end a write that finds it
full at a sector boundary, as a real file system does. A review approved that narrower fault.
