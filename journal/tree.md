# The tree

## Problem

An owner has 30 million records and up to 50,000 updates a second, and every range read needs a completeness proof. A
namespaced Merkle tree that is rebuilt from its leaves takes seconds per root. Trees ordered by key hash prove no ranges.
A replica must also prove against a certified head while later commits are pending, so old versions must stay readable.

All figures come from a 32-core AMD EPYC VM that other builds shared (load average 12 to 125), with 30 million random 32-byte
keys. Identical runs differed by up to 2x, so compare only figures within one table. Commands run in `experiments/tree-designs`.

Later entries replace the update algorithm ([tree-breadth-first.md](tree-breadth-first.md)) and the proof encoding
([proof-size.md](proof-size.md)), and with them the figures and missed targets below.

## Shape: Patricia trie against Merkle B+tree

`cargo run --release --bin btree -- --seconds 0.7`. The B+tree updates in place in flat arrays and keeps no old versions, but it
hashes one node at a time (SHA-256) and does not prefetch.

| Fanout | Point proof | Trie's update rate over the B+tree's by CPU time, batch 1 / 100 / 10,000 |
|---|---|---|
| Trie | 1,156 B mean, 1,311 B maximum | |
| 4 | at least 1,675 B | 0.78 / 2.59 / 2.07 |
| 8 | at least 2,535 B | 0.64 / 2.05 / 1.65 |
| 16 | at least 3,997 B | 0.76 / 2.43 / 1.83 |
| 32 | at least 6,620 B | 0.95 / 2.95 / 2.33 |

The B+tree wins single updates, and the trie's batch optimizations would help it too. Proof size decided: no fanout fits 1.2 KB.
A B+tree's root also depends on insertion order, so a learner could not rebuild it from the records alone.

## Hash: BLAKE3 against SHA-256

`cargo run --release --bin hashes`, ns per two-block node. Multi-buffer SHA-256 is commonware's and includes two allocations a call.

| Nodes at once | 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| SHA-256 | 128 | 156 | | | 59 |
| BLAKE3 | 249 | | 66 | 41 | 22 |

BLAKE3 was chosen before this measurement, on the wrong guess that both cost the same for one node. SHA-256 would save about 3 µs
on a single update or a point verification; BLAKE3 saves about 0.6 µs per batched update and 7 µs per 100-key verification. We kept
BLAKE3: a single update also pays for several signatures of 10 to 35 µs each, while in a large commit the tree is a main cost.
Preimages are zero-padded to whole blocks so that 16 of them fill one AVX-512 pass.

## Memory: 152 bytes a leaf

The obvious layout adds up to 168 bytes before prefixes and leaf hashes. What removed the rest:

- Inner nodes store no prefix. An update takes it from the key that it carries, and a proof from a leaf below.
- Leaves store no hash. It is recomputed when a leaf is a sibling of a changed or proved path.
- Sequences and byte counts have 48 bits, and reference counts 8 bits with an overflow table. An inner node is one cache line.

## Update roofline

`cargo run --release --bin memory`: over 4.5 GB, a dependent read costs 341 to 384 ns and an overlapped one 10 to 18 ns, with huge pages.

| Batch | Hashing | Memory | Floor | Best measured |
|---|---|---|---|---|
| 1 | 27 serial hashes × 0.21 µs | about 14 dependent misses × 0.36 µs | 10.7 µs | 14 µs |
| 10,000 | 15 × 0.017 µs | about 65 overlapped misses (descent, new slots, release) × 0.014 µs | 1.2 µs | 3.3 µs |

Each change added to the previous one, in µs of CPU per update (median of three). All seven builds shared one CPU, which makes
them comparable but slower than a run alone.

| Change | Batch 1 | 100 | 10,000 |
|---|---|---|---|
| Path copying, lockstep descent, multi-buffer hashing, prefetching 16 slots ahead | 16.6 | 5.12 | 8.88 |
| Prefetch free slots and released nodes in bursts of 64 | 16.6 | 4.87 | 6.49 |
| Prefetch each level of the descent in one burst | 17.7 | 4.65 | 6.40 |
| Write preimages in place; pad partial SIMD passes | 16.5 | 4.40 | 5.89 |
| 64 keys in lockstep and 1,024 pending nodes, down from 128 and 2,048 | 16.2 | 4.26 | 5.30 |
| No separate descent for the last key of a slice | 16.9 | 4.25 | 5.41 |
| Pack summaries in whole words | 16.1 | 4.19 | 5.62 |

The last two are within the noise. The surprise was the second row: the profile put 80% of node creation on the prefetch
instruction itself. It appears not to retire until its page walk ends, so misses overlap only when issued back to back.

**Failed:** reading that profile as a limit on TLB throughput, we allocated nodes page by page from bitmaps, so that one path
shares a page. It gained nothing measurable (8.8 against 9.8 µs in batches of 10,000, and 7.8 against 4.1 µs in batches of 100): the
bitmaps were a new dependent miss. Measuring the memory system first would have avoided it.

**Not kept:** updating in place would skip the new slots and the release, more than half of the misses. Commits cannot use it, because
the previous version must stay readable, so it would improve only the benchmark and restart.

### Keeping nodes in their slots

The profile of a batch of 10,000 had only 5% in hashing. Path copying had scattered the tree: every new node took a
random free slot. Now a node with one parent is first moved out to a free slot, and its replacement takes its address.
Old versions stay readable, the tree keeps the locality of its build, and the slots to be freed are the same few each time.
Variants ran alternately in one process, in µs of CPU per update in batches of 10,000, unless a row says otherwise:

| Change | Before | After | Kept |
|---|---|---|---|
| Replacements take their predecessors' slots | 5.65 | 4.24 | yes |
| A path for a single key, without a branch on its side | 4.24 | 4.18 | no: within the noise |
| Sort by eight bytes after the shared prefix, and copy the leaves in key order (16 million leaves) | 3.42 | 3.18 | yes |
| 256 pending nodes; 32 keys in lockstep; bursts of 256 prefetches (16 million) | 3.18 | 3.22; 3.26; 3.14 | no |
| Prefetch subtrees of up to 64 leaves by level: µs per proof of 100 keys (4 million, inserted at random) | 59.7 | 39.3 | yes |
| The same: µs per leaf of an iteration | 0.218 | 0.095 | yes |
| One flat arena instead of chunks, with more inlining; batches of 100 and 10,000 | 3.11, 2.57 | 2.93, 2.24 | no: each forest would reserve gigabytes of address space |
| That, and in place without reference counts, as a lower bound | 3.11, 2.57 | 2.57, 1.61 | no: it keeps no old version |

A tree that grows by random inserts has no locality to keep until a restart rebuilds it, so it gains less from the first row.

## Against QMDB

`cargo run --release` in `experiments/tree-peers`, both on one CPU, updates per second.

| QMDB variant | Batch 1 | 100 | 10,000 |
|---|---|---|---|
| Current, ordered: proves current values and absence | 66k against 28k (2.3x) | 213k against 75k (2.8x) | 187k against 117k (1.6x) |
| The same, at load average 125 | 1.9x | 3.0x | 1.6x |
| Any, unordered: proves only that a value once existed | 60k against 60k (1.0x) | 223k against 358k (0.6x) | 198k against 352k (0.6x) |

Those rows predate the slot change and come from a loaded machine. With it:

| QMDB variant | Batch 1 | 100 | 10,000 |
|---|---|---|---|
| Current, ordered, on a quiet machine | 105k against 37k (2.8x) | 262k against 174k (1.5x) | 322k against 225k (1.4x) |
| Any, unordered, at load average 40 | 77k against 67k (1.1x) | 295k against 459k (0.6x) | 374k against 463k (0.8x) |

The target of 2x is missed for batches of 100 and 10,000. We had expected 2.3x for the latter, on the wrong assumption that load
slows both trees alike: QMDB's batches run twice as fast on a quiet machine. It appends to a log, so they write memory
sequentially, and it needs one proof per key of a range. Even the lower bound above would give only 1.8x in batches of 100.

## Proof format

- The verifier also rejects nodes that are opened without need. Exactly one proof then verifies per root and query, which gives
  tests and fuzzers an exact oracle.
- `limit` alone does not bound a proof: "changed since" without tombstones opens every node above an old live leaf and a new
  tombstone, and returns nothing. A page therefore also ends at 1 MiB.
- The mean point proof fits 1.2 KB, and the largest of 10,000 has 1,311 bytes. By our estimate, omitting the prefix bytes that a
  branch determines and coding summaries as differences would save 130 bytes, most of them only if records have one size.
  The deepest keys would still exceed 1.2 KB, so the verifier was left simple.
- The log first had shared chunks and 40 bytes a leaf. The store pages old heads to disk instead, so that code was removed.
