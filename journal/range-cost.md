# The cost of a range with values

## The problem

Against etcd, ranges of 100 values of 1 KiB reached 0.95 to 1.7 times its rate, and the goal is 2.5. On eight cores a range took 710 µs of CPU time, of which 440 were the nodes'.
Each record cost a read call, two checksums, a decoding and a copy into a zeroed buffer, because the benchmark writes its keys in random order.

## A record cache

The cache of work receipts now also keeps the small records of ranges with values: 32 MiB for 25 s. A full cache admits nothing, so a scan pays for one copy of 32 MiB per 25 s, and needs no eviction order.
**It helps only ranges that are read repeatedly and fit,** as the benchmark's 20,000 records do; etcd serves the same from its memory map. Mapping the segments would help any size, but a page fault would block
the event loop and a disk error would end the process.

## The shortest queue

With 256 ranges in flight, each of five nodes and three client threads was half idle. Every client preferred the replica with the lowest smoothed latency, so they probably moved from one to the next together.
A range now goes to the near replica with the fewest open ones. Across sites the nearest replica still serves all.

## Measurements

`jesper-bench compare etcd --case range-100x1KiB --concurrency 256 --runs 1`, without LTO. The two changes were not measured apart; the cache should account for the CPU time.

| Machine | Code | Ranges a second, Jesper / etcd | CPU µs per range, Jesper / etcd |
|---|---|---|---|
| Eight cores of a busy host | Before | 5,514 / 5,243; 3,275 / 2,933 | 710 / 1,057; 761 / 1,089 |
| | After | 5,450 / 2,780; 3,734 / 2,040 | 522 / 1,196; 571 / 1,230 |
| 32 quiet cores | After | 33,822 / 13,180; 35,952 / 14,441; 37,585 / 14,839 | 641 / 1,982; 620 / 1,752; 601 / 1,725 |
| | After, with [profile-guided optimization](node-cost.md) | 38,414 / 16,011; 37,317 / 15,911; 39,569 / 16,057 | 586 / 1,609; 593 / 1,613; 573 / 1,593 |

The ratio on 32 cores is 2.35 to 2.57, so **the goal of 2.5 is met in only two of six runs.** etcd's client is part of the optimized load generator too. What remains is flat: copies take 20% of a node's time,
the tree's proof and votes 13%, and hashing 17% of a client's.
