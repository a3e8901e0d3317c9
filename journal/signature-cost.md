# The cost of signatures

## Problem and roofline

An update with its own commit needs about 13 Ed25519 verifications, in batches of 1 to 100, and the main job has 640 µs
of CPU per update. All figures come from `cargo run --release` in `experiments/signature-cost`, on a 32-core AMD EPYC
(Zen 5) VM with a load average of 30 to 90. Compare only figures within one table.

With curve25519-dalek, a signature in a batch needs one decompression of `R` (5 µs, scalar code) and about 80 point
additions (7 µs, IFMA). A batch adds 256 doublings (13 µs). The floor is therefore 12 + 13 / batch size µs, and only
fewer signatures can lower it.

## Result

µs per storage receipt of 120 keys, each with a path of three hashes: a batch, then each receipt singly from the cache,
as the callers do. Medians of eight runs, old and new side by side.

| Batch size | 1 | 4 | 16 | 64 | 256 | Cached |
|---|---|---|---|---|---|---|
| Before | 36.2 | 23.7 | 19.8 | 20.5 | 15.8 | 1.8 |
| After | 27.1 | 19.9 | 17.4 | 16.9 | 12.1 | 1.0 |

| Change | Its own gain |
|---|---|
| SHA-256 for digests, signature paths, head hashes and cache fingerprints | 0.8 µs per claim, twice per signature |
| Cache `2^128 * A` with each key, so that a single verification has 128 doublings | 4.7 µs (19.5 to 14.8) |
| First weight 1, and a precomputed table of the base point | 51 additions, about 3 µs a batch (counted, not timed alone) |
| At most 64 terms in one table sum, for fewer cache misses | up to 2 µs a signature at 64 (9.4 there against 7.3 at 16) |
| A node caches its own signatures | one verification whenever a certificate holds its receipt |

A short input hashed alone takes 285 ns with BLAKE3 and 148 ns with SHA-256 (119 bytes). Values, record headers and tree
nodes stay BLAKE3, because ranges and large commits hash 16 of them at once, in a third of SHA-256's time.

## Rejected

| Option | Measured | Reason |
|---|---|---|
| Precomputed tables per key (10 KB) | 1.2 to 1.8 µs less a signature | dalek's tables serve one fixed list of keys, and 3,000 keys need 30 MB |
| Fixed-base tables per key (30 KB) | 15 to 20 µs for one of two terms | Slower: that code is scalar and constant-time |
| aws-lc | 48 µs | Slower, and not ZIP 215 |
| commonware's eight-lane IFMA verifier | 22 µs singly; 24 / 12.8 / 10.3 / 8.6 / 3.7 µs at 4 / 16 / 64 / 256 / 2,048, without our 2 µs of hashing | It wins clearly only on batches that tallies alone have. It is marked alpha, adds 40 crates, and did not compile until two of its own dependencies were pinned |
| ed25519-simd | Not run; its README reports 4 µs in groups of eight | It has no run-time CPU detection, so the binary would need AVX-512 |
| One codegen unit, thin or fat LTO, `target-cpu` x86-64-v3 or native | All within the noise | We had guessed that inlining or `mulx` would speed up decompression |

The IFMA backend is in use: without its `--cfg` flag, the AVX2 backend takes twice as long for every sum.

## Back to ed25519-zebra

Our own equations had to be worth 10% of a node's CPU time. They are now in `experiments/ed25519-equations`
(`cargo run --release`). µs per signature, medians of three runs at a load average above 100:

| Batch size | 1 | 2 | 4 | 16 | 64 | 256 |
|---|---|---|---|---|---|---|
| Own equations | 25.2 | 24.1 | 16.0 | 14.0 | 16.4 | 12.9 |
| ed25519-zebra 5.0 | 29.1 | 32.5 | 21.6 | 19.0 | 27.7 | 13.5 |

With our equations, `Verifier::verify_batch` had 7.1% of the samples of 16 nodes in the main job at 6,000 updates a second. The library
takes 15 to 35% longer for a node's small batches, so we computed a saving of about 2% and chose the library. We did not time that
difference end to end. Recounts, which do little else, lose more.

Our first comparison showed a factor of two. It used ed25519-zebra 4.2, which depends on the previous major version of curve25519-dalek.
