# The cost of a range with values

## The problem

Against etcd, ranges of 100 values of 1 KiB reached 0.95 to 1.7 times its rate, and the goal is 2.5. On eight cores a range took 710 µs of CPU time, of which 440 were the nodes'.
Each record cost a read call, two checksums, a decoding and a copy into a zeroed buffer, because the benchmark writes its keys in random order.

## A record cache

The cache of work receipts now also keeps the small records of ranges with values: 32 MiB for 25 s. A full cache admits nothing, so a scan pays for one copy of 32 MiB per 25 s, and needs no eviction order.
**It helps only ranges that are read repeatedly and fit,** as the benchmark's 20,000 records do; etcd serves the same from its memory map. Mapping the segments would help any size, but a page fault would block
the event loop and a disk error would end the process.
