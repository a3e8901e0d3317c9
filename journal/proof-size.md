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

## No encoding fits the second tree into 1,200 bytes

468 keys lie 30 levels down, and 8 lie 31 levels down. `cargo run --release --bin proof_entropy` estimates the information in
the deepest path, for a coder that knows the true distributions:

| Hashes and digest | Leaf counts | Live counts | Byte counts | Sequences | Sum |
|---|---|---|---|---|---|
| 1,024 | 27 | 18 | 64 | 68 | 1,201 bytes |

The top summary adds 14 bytes and the split bits a few more, so only committing to less can meet the target. None of these options was built:

| Option | Largest proof, estimated | Cost |
|---|---|---|
| Rice codes with better parameters, and fewer flags | 1,235 | Still a miss, and longer proofs for skewed data |
| That, and no leaf counts in the hashes | 1,199 to 1,206 | No margin, and worse predictions among tombstones |
| No byte counts in inner hashes | 1,191 | A liar could forge the totals of a split proof's halves |
| No summaries in subtrees of up to 16 leaves, with better codes | 1,190 | "Changed since" would open about 11 leaves per change |
| Node hashes of 30 bytes, with better parameters | 1,187 | 120 bits of collision resistance instead of 128 |

We kept the format and the miss. By default a shard splits at 1 million records, so its tree is about five levels shallower than this one.
