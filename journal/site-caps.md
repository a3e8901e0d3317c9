# Site caps

## Problem

With the smallest of four sites cut off, 11% of the puts were refused. Placement knew only labs, so a site could hold three or more
of a shard's six members. At most two per site leave a quorum, but a strict cap overloads the labs of small sites.

## Which weights decide a relaxation

| Option | Result |
|---|---|
| The labs' current weights | Rejected without a run. A lab near a threshold could move shards throughout the pool with each node list, and views that differ in one lab could differ in every replica. |
| A factor on the score of a site's third lab | Rejected without a run. A factor that bounds the share at 1.25 rarely changes the order, so it does not enforce the cap where that is free. |
| The weights at admission | Chosen. Only sponsors change a cap. Later growth is not followed, and the weight caps bound it. |

With fixed caps, placement is a greedy basis of a matroid, so one lab's rank changes at most one replica. The spare labs of a minimal repair were
"the sixth lab"; they are now the replacement of each placed lab, because the sixth lab can be in a site at its cap.

## How a share is estimated

A formula over site weights misses a site with labs of weights 11 and 1, where a cap of two on the other sites puts the small lab into every shard.
Counting selections would need about 100,000 samples for 2% on the smallest of 60 labs. Integrating over that lab's own score needs 1,024.
`pool.toml` stores the founders' caps, so loading it runs no estimate, and a later estimator cannot invalidate a pool.

## Cost in balance

`cargo test --workspace --lib site_caps_are_relaxed -- --nocapture`, 40,000 placements each. The ratio is the highest of any lab's share of
replicas to its share of the weight; its sampling error is about 3% in the first row and 1% elsewhere.

| Labs per site | Caps | Ratio | Without sites | Shards with over two members in a site |
|---|---|---|---|---|
| 10, 12, 16, 22, with 5 down to 1 nodes | 2, 2, 2, 2 | 1.18 | 1.08 | 0 |
| 4, 4, 4 | 2, 2, 2 | 1.01 | 1.01 | 0 |
| 6, 6 | 3, 3 | 1.01 | 1.01 | 100% |
| 18, 4, 4, 4 | 4, 2, 2, 2 | 1.14 | 1.02 | 87% |
| 10, 10, 2 | 3, 3, 2 | 1.20 | 1.01 | 97% |
| 6, 6 of weight 2, and weights 11 and 1 | 5, 6, 2 | 1.39 | 1.41 | 91% |

I had guessed caps of 4, 4, 2 for both of the last rows. In the last one the small lab exceeds 1.25 without any cap, so the caps rise until they add nothing.
