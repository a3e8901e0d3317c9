# The CPU time of an update on one machine

## The problem and the limit

50,000 updates a second on 32 cores leave 640 µs per update, of which the kernel's own threads take some. The main job takes about 660 µs. In large commits with warm caches, a put takes 108 µs and a get 60 µs,
clients included, so the main job's puts and reads could take about 140 µs. The rest is the price of commits of three or four updates, and of 120 processes that start every iteration with cold caches.
**The changes here save about 1% of it at most.**

## The profile

`jesper-bench run peak --labs 12 --shards 300 --preload 240000 --rate 5000 --value-size 1024` under `perf record -g`, with frame pointers and without LTO. The virtual machine has no hardware counters. Percent of all samples:

| Cause | Nodes' core and disk threads | Clients | Job threads |
|---|---|---|---|
| Protocol or client logic, with its allocations | 15.7 | 10.3 | 2.7 |
| Ed25519 | 5.1 | 5.2 | 1.1 |
| Transport and its ciphers | 6.3 | 5.2 | 1.2 |
| Scheduling, interrupts and page faults | 4.4 | 3.1 | 1.4 |
| Socket calls | 4.4 | 2.9 | 0.6 |
| Encoding and decoding | 5.0 | 1.4 | 0.3 |
| File writes and fsync; cached reads | 4.5; 1.8 | | |
| The store, with parity | 5.8 | | |
| The tree | 4.8 | 0.8 | |
| BLAKE3 and SHA-256 | 4.0 | 1.6 | 0.1 |

In another profile, of an overloaded pool of 16 labs, parity was 0.7% of all samples and the shards' timers were 1%. We had suspected both.

## Changes

The first three ran together, in a pool beside an unchanged one on the same cores. Each figure is a share of the core threads' samples, from one run.

| Change | Before | After | Kept |
|---|---|---|---|
| A replica hashes one head per signature for its batch verification | 0.8 | 0.2 | Yes, in a simpler form that compares only neighbouring commits, and was not measured again |
| The tree paths of an iteration's commits, reads and votes are prefetched together, across shards | Descents 3.7 | Descents 1.6, prefetches 2.0 | No |
| A signature's path is decoded with one read | 1.0 | 1.2 | No |
| Huge pages for the heap, three pools at once. Node CPU µs per update | 501, 504, 530 | 481, 543, 550, and 60% more memory | No |
| Larger thread caches in jemalloc, with rarer collections, in those runs | | 584, 479, 526 | No |

We expected the prefetches to hide most of the misses, as they do within a large commit. They only moved them, probably because each also misses the TLB, and page walks in a virtual machine hardly overlap.
The time in the decoder was likewise the first write to a cold allocation. A profile of this program therefore overstates what a local fix can gain.

| Not built | Estimate for the whole job | Reason |
|---|---|---|
| A batch verifier that takes decompressed keys | 2% | It needs [our own equations](signature-cost.md) |
| A replica proves an unchanged key under the head that the client has already verified | 2%, and more for a client that reads few busy shards | Callers rely on a read to return the latest head |
| A committed profile for [profile-guided optimization](node-cost.md) | 8% | Every change of the code or the compiler outdates it |
| One head per group | [A quarter of the nodes' time](ticks.md) | New proofs, splits and failover. It is the only known step that is large enough for 50,000 a second |

## `put_many` over many shards

We blamed the watermark files. Once the splits and moves have ended, a client without a state directory is only 7 to 19% faster (eight cores, three pairs).
A process's first write to a shard also locked the file of every ancestor, so concurrent writes polled for the root's lock. It now locks each once; that gain was not measured alone.

The next guess was the tick. One shard's full commits skip it, while the writes of many shards wait with one tick in flight. We let a node tick as soon as 512 writes wait, and gained 15% in one local pair.
On 32 cores, without LTO, the gain was within the noise, and random keys got three times as many commits. **The rule was not kept, and the goal of 0.8 is missed.** Each cell has two runs, in puts a second:

| Variant | `many_shards.py --repeats 6`, medians: many / one shard | Ratio | 4,096 callers on 64 shards of one writer, with the commits | `compare etcd`, puts |
|---|---|---|---|---|
| Unchanged; the host was busy in the first run | 16,900 / 43,700; 33,100 / 64,700 | 0.39; 0.51 | 51,200 (5,448); 44,100 (6,150) | 167,000; 120,000 |
| At 512 writes, unless the node waits for a CPU | 42,900 / 65,600; 32,300 / 62,700 | 0.65; 0.52 | 48,200 (16,767); 39,700 (16,767) | 168,000; 169,000 |
| At 512 writes and 16 per waiting shard | 31,300 / 62,500; 38,500 / 68,100 | 0.50; 0.57 | 45,500 (8,471); 42,000 (8,482) | 164,000; 160,000 |

## Against etcd

The comparison uses 18 or 19 of the 32 cores. These are single runs from the same series.

| Guess | Result |
|---|---|
| Puts wait for the disk | No: 175,000 a second on tmpfs, against 160,000 directly before. One writer alone saves 40,000 to 51,000, so the four writers' threads are the likely limit |
| Gets need more than the twelve client threads | No: 317,000 a second with 12, and 226,000 and 229,000 with 20 and 24, which take 98 µs instead of 60 |
| Ranges do | 43,900 a second with 20 threads, or 2.66 times etcd's rate. Earlier runs with twelve had 34,000 to 38,000 |

A saturated writer spends a third of its time on staging and appending commits, and about a quarter on encoding, encrypting and sending their five copies. After an append, each member descended the tree once
per record to store its location. Those descents now run in lockstep: `append_staged` fell from 9.4, 9.4 and 9.6% of the core threads' samples to 7.9, 7.7 and 7.9%, in alternating runs with 1,024 callers on four shards.

[`experiments/cpu-per-update`](../experiments/cpu-per-update/README.md) has the patches that were not kept.
