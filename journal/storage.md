# Storage: a segment log against an embedded store

All runs: the 32-core VM with ext4, shared with other builds and tests (load average 35 to 140). Wall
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
