# Packets and CPU time per update

## The problem

On 3,000 nodes an update took 16 packets and 1,806 µs of node CPU time at 100,000 updates/s. The goals are 10 and 900, and the floors 5.5 and 140. **The changes here do not reach them.**

## Packets by cause

`benchmarks/wide_area.py --servers 8 --labs 8 --nodes-per-server 6 --rate 110` has the large run's updates per node and per group at 50,000/s. A temporary counter classified each write of the control lane
by its first frame. A packet between two servers counts twice.

| Cause | Packets per update | Floor at this rate |
|---|---|---|
| Commits and receipts | 5.3 | About 5, for one tick per group and 96 ms |
| Reads, with ranges and second round trips | 4.2 | 4.0 |
| Writes and their answers | 1.6 | About 1.2 |
| Certificates for waiting reads, and their requests | 0.4 | 0 |
| Gossip, leases, audits, tallies and tasks' records | 0.9 | |
| Empty datagrams | 0.3 | 0 |
| The rest, mostly TCP's bare acknowledgements and the service lane | 0.9 | |
| All | 13.6 | |

Little is waste. Twice the rate halves only the first row, so ten packets would need every other row at its floor.

| Candidate | Result |
|---|---|
| A client's concurrent reads share votes | Not built. At 100,000/s a client thread reads 250 times a second from 1,300 groups, and under once a second from a group of the busiest lab. A wait of 20 ms would meet another read in an estimated 1 to 3% of the cases |
| Writes wait in the client for the writer's tick | Not built. A thread sends about 25 writes a second to a writer, so ticks of 32 to 50 ms save at most 0.3 packets, and a late client misses a tick |
| No TCP pause after a much larger write | Built. Two thirds of the control lane's 0.3 TCP writes per update were small frames during such a pause. The gain, at most 0.3 packets, was not measured alone |
| A new connection skips its probe | Not built. Five packets per connection are 1.5% of a three-minute run |
| The writer holds a near replica's commits for one short tick | Not built. An estimated 6% of the packets, but only while ticks are short and the machine thus has room |

## CPU time

| Share of the nodes' samples in that pool | % |
|---|---|
| The event loop's system calls and scheduling | 20 |
| The disk thread | 17 |
| Signatures | 8 |
| The protocol; tokio | 7; 7 |
| Each of the store, the tree, the types, the transport, its cipher, hashing, allocation, copies and the services | 2 to 5 |

No function of ours has 2%. Across tick lengths on 60 real servers, the CPU time rose by 215 µs per iteration, with its share of commits and syncs, while a whole get costs about 20 µs on a busy node with warm caches.
So an event pays mostly for cold caches, and only fewer events or denser code help.

| Change | Own gain |
|---|---|
| [Deferred syncs](deferred-syncs.md) | A quarter of the fsyncs and a fifth of the signatures |
| Huge pages for the heap (`thp:always` in jemalloc) | None: 228 against 235 µs per iteration, in two pools that ran at once |
| Profile-guided optimization, `scripts/build-optimized` | 11 to 13% of the nodes' CPU time, below |

`benchmarks/main_job.py` on 32 quiet cores, alternately, without LTO. The training run has 12 labs and other keys, but the same generator. The virtual CPUs together waited 0.4 to 8 s per run.

| Options | Build | CPU µs per update, nodes + clients | Slowest owner's put p99, ms | Saved per second |
|---|---|---|---|---|
| `--rates 3000 --seconds 5 --warmup 5s --preload 20000 --shards 400` | Plain | 4,108 + 626, 4,056 + 636, 4,109 + 631 | 21, 16, 26 | |
| | Optimized | 3,813 + 617, 3,563 + 582, 3,330 + 550 | 14, 14, 13 | |
| `--rates 40000 --seconds 8 --warmup 12s --preload 200000` | Plain | 501 + 210, 454 + 215, 430 + 212 | 2,884, 991, 426 | 34,536, 38,809, 39,043 |
| | Optimized | 413 + 216, 404 + 216, 405 + 212 | 184, 178, 162 | 39,031, 39,122, 39,087 |

Nothing was refused. It is not the default build: it takes twice as long, needs `llvm-profdata` and a pool on the build machine, and its effect on code that the training omits, such as the S3 gateway
and the WebAssembly compiler, is not measured.

## New processes

A trace of `jesper put` at 80 ms, with a used state directory, took 351 to 357 ms: 8 to 12 to start, 245 for TCP, TLS and the read of the namespace's settings, 3 to connect to the writer, 86 for the commit,
and 5 for the watermark. An empty state directory adds about 30 ms for two lineages. A get took 256 to 282 ms. Four round trips are 320 ms, so **350 ms leaves too little for a large membership on a slow machine.**
Only a settings read without a quorum would remove a round trip ([read-path](read-path.md)).

`jesper status` took 1.9 s on 48 emulated nodes when one owner had 3,000 shards, and 6.4 s while those were moving, because each of three rechecks listed that owner's whole lineage from six nodes. A recheck now
asks only for new seals. With about 35 splits a second offered to that owner, eleven concurrent runs of each took 4.0 s (1.3 to 5.3) before and 2.7 s (1.2 to 3.7) after, although the second was a debug build.
During the first 3,000 splits both took 5 to 7 s. Nobody has timed it on 3,000 nodes.

We also fetched four pages of a lineage at once. That saved one of five round trips for 4,096 shards, since a page reveals only a few large subtrees, and was removed.
The wrong first guess was verification: 5,000 shards take 0.25 s of CPU time, because the seals of a group share their signatures.
