# Shorter point proofs

## Problem

At 30 million leaves the mean point proof had 1,156 bytes, but the largest of 10,000 had 1,310, against a target of 1.2 KB. The deepest
keys lie about 31 levels down. Their hashes and digest take 1,024 bytes, which leaves 45 bits a level. Varints took 90.

## Options

| Option | Result |
|---|---|
| Remove the counts from inner hashes, and commit to them only at the root | Rejected. A split proof derives each half's totals from its siblings' counts, so a liar could forge them. We found this only after designing the rest. |
| Differences in whole bytes | Estimated at 1,180 bytes with equal record sizes, and 1,270 without |
| Differences in exponential Golomb codes, from the top down, and no bytes that the query already has | Built. Every hashed field stays. |

A parent's summary predicts its children's: n leaves divide evenly to within about √n, one child has the parent's highest sequence, and
the right child's counts follow from the left's. A node's kind follows from its leaf count. Whether a node is pruned also follows from
the query, but that bit stays, at 8 bytes a proof, so that an incomplete proof keeps its own error.

## Result

`cargo run --release --bin proof_sizes` in `experiments/tree-designs` proves every one of the 30 million keys.

| Tree | Mean | Maximum | Above 1,200 bytes |
|---|---|---|---|
| That of the update benchmark: equal sizes, a million sequences | 930 | 1,143 | none |
| Random sizes up to 4 KiB, 10% tombstones, 30 million sequences | 1,031 | 1,262 | 476 keys |

An exact prediction of a byte count costs one bit, so the first row is a favourable case. An owner can also choose keys that are up to
512 levels deep.

The codes cost CPU time. In µs at 1 million leaves, run alternately in one process on a shared machine (median, and best of 21):

| Variant | Prove a key | Verify it | Prove 100 keys | Verify them |
|---|---|---|---|---|
| Before [tree-updates.md](tree-updates.md) | 4.3 (4.2) | 7.3 (6.9) | 23.4 (18.3) | 32.8 (28.0) |
| After it, with varints | 4.2 (4.0) | 4.4 (4.2) | 21.2 (16.7) | 28.0 (23.5) |
| With the new encoding | 4.3 (4.1) | 5.0 (4.7) | 23.1 (17.2) | 34.4 (24.9) |

On a cached tree of 2,000 leaves, proving 100 keys is slower than at first: 13.3 against 12.2 µs.
