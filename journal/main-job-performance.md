# The main job on one machine

## Problem and roofline

120 nodes and their clients on 32 cores have 640 µs of CPU per update at 50,000 updates a second, with half a read and
0.04 tasks included. Estimated floors for 1 KiB, from the unit costs (sign 9 µs, verify 16–35 µs, hash 1.7 µs per KiB,
17 µs per loopback request and reply):

| Operation | Dominant costs | Floor | Best measured, clients included |
|---|---|---|---|
| Write, large commits | Six members hash the value and one tree path; six copies over TLS | 30 µs | 97 µs |
| Write, own commit | 7 signatures, 13 verifications, 12 messages, 6 fsyncs | 600 µs | 3,300 µs |
| Fresh get, batched | Four requests, one proof, one value hash | 25 µs | 66 µs |
| Range of 100 values | 100 value hashes, 200 file reads, 130 KB over TLS | 450 µs | 1,130 µs |

The second floor leaves out wake-ups and the CPU of an fsync (100–200 µs here), and its measurement includes the idle
work of 120 nodes. With 2,000 shards most commits hold one update, so the target needs batching across shards.

## Transport

Sockets run on the core's thread. A frame is encoded straight into its link's buffer, a round's frames leave in one
system call per link, and all connections of a thread share one 256 KiB read buffer. No alternative was measured.

## Changes

`run peak --labs 60 --rate 15000 --duration 5s --value-size 1024`, one run each, on a VM whose vCPUs waited for the host
about half as long as they ran. Put p99 ranged from 118 to 892 ms with no pattern, so only CPU is listed, and
differences near 10% are noise.

| Variant | Node CPU per update | Kept |
|---|---|---|
| `baseline`: rounds of up to 5 ms, by event rate alone | 991 µs | |
| mimalloc, rounds also lengthened above a 5% run-queue wait | 871 µs | mimalloc |
| The same with thin LTO and the IFMA backend compiled in | 974 µs | the backend |
| That build with no sleep between rounds | 1,168 µs | |
| That build with 5 ms rounds only | 1,021 µs | |
| That build, lengthened above a 2% wait | 733 µs | without the 5 ms floor |

The 5 ms floor was dropped because it delays closed-loop clients on an idle machine. The VM's CPU had no IFMA, so that
backend's gain is unmeasured. mimalloc's own gain was not isolated; it raised the nodes' peak memory by 12%.

On a quiet host the combined gain is smaller: 13% less CPU, and a worse p99 during a cold start
(`docs/performance.md`). The likely cause, not confirmed, is the generator: it now opens thousands of connections on
ten threads instead of 32, and that burst also lengthens the nodes' rounds.

A runtime per client thread lowered the generator's CPU from 154 to 134 µs per update (one owner; the pools differed).
The profile had suggested a larger gain.

## What failed

- **Small split limits as a way to get 2,000 shards.** Every dropped shard caused a checkpoint and compaction: 1.1 GB/s
  of disk writes and 71% I/O wait. The store now tolerates more garbage, and `--shards` splits before the preload.
- **50,000 updates a second on 60 shards** collapsed to 12,800 saved a second with a third of the CPU idle. This was
  before the write window of `hot-shard.md` and was not repeated.
- **25,000 a second on 2,040 shards** was saved without a refusal, at p50 0.9 s and p99 5 s. 17% of the CPU went to
  zeroing and filling new pages, probably the VM's first touch of its memory, and the nodes wrote 26 KB per update.
- **Seven runs were lost to the generator's limit of 20,000 open files.** They looked like a collapse of the pool. The
  setup now closes its connections before the load.

## Remaining gaps

The profile is flat: signature verification takes about 9% of the machine, allocation 5%, hashing 4%, copies 3%, and
the kernel over a quarter. The disk saturates first, at about 1 GB/s for under 200 MB/s of replicated values. Prewritten
zeros and whole-page writes are the suspects. A range reads each header and each value with its own system call, and a
writer encodes a large commit once per replica.
