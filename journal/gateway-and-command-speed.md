# The speed of the gateway and of the commands

The gateway was to reach 70% of the native client on large files. Gets were at 40% with curl and 20% with rclone, and rclone's
puts at 55%. Unless marked quiet, figures are from a shared 32-core machine at a load average of 30 to 110, with a 256 MiB file
and alternating runs. [docs/performance.md](../docs/reference/performance.md) has the current ones.

## Limits

- **The client.** Against a server that only calls `sendfile`, `curl -o` wrote 430 to 710 MB/s, `rclone copy` 290 to 380
  (it hashes the finished file with MD5) and boto3's `download_file` 250 to 360. `upload_file` reached 65 to 90 MB/s, with
  131,000 context switches among its ten threads. No server can bring those to 70% of a native get of over 1,000 MB/s.
- **rclone's put** computes the file's MD5 before it sends a byte, which took 0.5 s. With a native put of 1.8 s, the best
  possible ratio is 78%, and it falls when the native put gets faster.
- **The writer.** A put into one shard keeps the writer's event loop 100% busy with encrypting and sending five copies. It
  was no faster on tmpfs, so the first guess, the disk, was wrong.
- **A get** costs the gateway about 2 ms of CPU per MiB: TLS, BLAKE3, AES-GCM, and two socket copies. One core gives 500 MB/s.

## Changes

| Finding | Change | Gain by itself |
|---|---|---|
| The gateway used exactly one core during a get. Only votes measure a round trip, so the one replica that had not voted ranked first for every chunk. With one connection, tokio ran receiving, verifying and sending as one chain on one thread | Chunks go at random to all near replicas | curl to `/dev/null`: 454, 531, 506 to 1,264, 1,378, 1,635 MB/s. Native: 1,054, 1,151, 1,230 to 1,991, 1,934, 1,715 |
| rclone's four parts always finished together, and the writer was about 80% busy. Each part's record was written after its chunks, and so behind those of the other three | The record is written with the chunks, and counts only if they all exist | 65, 56, 63 to 70, 69, 81 MB/s; the writer is about 95% busy. `list_parts` now reads every chunk header |
| Eight boto3 uploads put 512 MiB in flight, four times the writer's queue limit | 48 MiB per shard and direction for the whole client | 38 and 37 MB/s (114 in an earlier run) to 88 (one run). No clear gain for gets |
| Each chunk and part waited for two fsyncs of the watermark file | Those watermarks stay in memory | Within the noise: native 121 to 131 MB/s, rclone 76 to 72 (one run each) |

Tried and dropped, each within the noise: 2 or 4 gateway threads instead of 32; Reno instead of BBR on the sockets; and
decoding values without borsh's zeroing and its reallocation after 1 MiB, although `memset` was 4% of the profile.

Not tried: answering UploadPart before its chunks are saved, which would lose parts in a gateway restart, and withholding the
MD5 from rclone, which would turn off its own check.

## Commands

One run each, with 20,000 files of 4 KiB.

| Command | Cause | Change | Before | After |
|---|---|---|---|---|
| `sync` up | Up to 256 blocking threads; futex calls were 39% of the CPU time | 8 threads for small files, and 2,048 files in flight | 3.4 s, 8.1 s CPU | 1.0 s, 3.0 s CPU |
| `sync`, unchanged | A task and an `open` per file | The directory scan's size and time decide | 1.2 s, 5.4 s CPU | 0.33 s, 0.26 s CPU |
| `sync` down | The threads spin on the directory's lock | The same 8 threads | 2.7 s, 26 s CPU | 1.9 s, 12 s CPU |
| | | 4 threads | 1.6 s, 14 s CPU | 1.5 s, 8.4 s CPU |
| `gc` | 16 keys in flight, each round with an fsync | 256 reads and 1,024 writes | 10.7 s | 3.1 s |
| `rm -r --purge` | 256 keys in flight | 2,048, with one limit for all their chunk purges | 3.7 s | 2.0 s |

A download of small files is now bound by one `open` and one `rename` per file under the directory's lock.

On a quiet machine the slowest command was then `rm -r`, with 17 s for a million keys. Listing, deleting and printing shared the main
thread, which was 86% busy. Each delete is now a task on the worker threads. Three alternating runs with 100,000 keys on a shared machine
took 2.26, 2.71 and 1.97 s before, and 1.23, 1.05 and 1.00 s after, with about 20% more CPU time.

In those quiet runs the test job stayed queued, also with `baseline`, while the same suite passed on the shared machine. We suspect, without
having checked it, that the quiet machine lacked bubblewrap. `scripts/measure` now installs it.
