# Why large transfers missed their rates

## The problem

At 80 ms, a put of 2 GiB reached 98 MB/s on 1 Gbit/s uplinks (goal 105) and 171 to 180 without a limit (goal 300). A get reached 285 to 372 (goal 600), with pauses of unknown cause.
The guesses were one thread that hashes or encrypts, copies, and fsync. Traces of each request, of the writer's window and of the bytes per 200 ms showed that none of them was the limit.
Unless marked quiet, figures are single runs of `benchmarks/large_values.py` on eight cores of a busy machine.

## Causes and changes

| Finding | Change | Gain by itself |
|---|---|---|
| With the benchmark's MTU of 60,000, Linux keeps a new connection's receive window at one segment for five round trips. BBR then leaves its start phase: one get ran at 1 MB/s for 7 s | Dialed sockets, and accepted bulk ones, start with 2 MiB. `SO_RCVLOWAT` does that, while `SO_RCVBUF` would end the automatic growth | The first MiB over a bare socket: 503 ms before, 176 dialed, 341 if widened after the connect. **None with an MTU of 1,500:** 604 ms each. As a sysctl, 300 MiB of 200 KB files took 3.5 s instead of 5.2 |
| Four replicas had voted "busy", so the fifth got the first 16 chunks | For a chunk, that flag counts as two queued chunks | Not measured alone |
| 60 MiB per shard limited a get to about 650 MB/s | Up to 180 MiB, by the number of distant replicas without failures | Highest rate 620 to 780 MB/s, 1,500 with the wider receive window too |
| The writer's first latency, 450 ms with two handshakes, slowed its pacing for 0.3 s. Its window then needed seven doublings | It forgets that sample, and quadruples up to 2 MiB while pieces take under 190 ms | Together with the next row, 50 MB/s are reached after 1.8 s instead of 2.3 |
| `sync` listed the destination twice in sequence, each time on a new connection | Both listings run at once | 0.29 s in one trace |
| A credit of 60 MiB, and 24 MiB per shard, each allow 250 MB/s | 96 and 40 MiB. The writer's memory limit is unchanged | None on eight cores, which are then saturated |
| Scheduling delays shrank the window | After its first decrease, answers must be late for two latencies | 768 MiB under heavy contention: 13.9 and 14.9 s before, 13.2 and 11.8 after |

## Small puts beside an upload

The earlier ratio of 1.1 to 1.4 for their p99 was an artefact: the idle p99 of 300 ms had a cause of its own. Slow puts came in bursts 5.25 s apart, and a packet capture showed that the client sent nothing meanwhile.
Every 5 s, all its puts waited for a read that checks whether their namespace still exists. That read now starts in the background, one second early, and the idle p99 fell from 294–331 ms to 172.
The wrong guesses were a lost datagram, whose timeout is also 260 ms, and the write window.

The true ratio was then 2.2 (376 ms). The window now yields at 15% of the round trip instead of 30%, which alone gave 169 ms with the link still full.
Growing by only 1/32 per latency after a decrease, and by up to 1/2 once nothing interrupts it, was dropped: the p99 was 174 ms, and an unlimited put of 1 GiB took 7.9 and 8.3 s against 7.8 and 8.2.

## All changes together

A quiet machine of 32 cores, no link-time optimization, stores in memory, three alternating runs. The later build also has the other changes of its day.

| Step | Before | After | Goal |
|---|---|---|---|
| Put at 1 Gbit/s, MB/s | 98.5 to 99.9 | 102.1 to 103.1 | 105, missed |
| Unlimited put | 177 to 183 | 212 to 215 | 300, missed |
| The owner's bytes per byte in that put | 1.04 to 1.05 | **1.23 to 1.25** | 1.1, missed |
| Get into a file | 228 to 312 | 618 to 631 | 600 |
| Get without a file | 204 to 353 | 869 to 909 | |
| Small puts' p99 in ms: idle; beside an upload at 1 Gbit/s | 274 to 327; 389 to 446 | 117 to 121; 155 to 159 | 1.5 times |

The credit exceeded what five relays carried at their default limit of 250 MB/s each, and a piece that all decline goes five times. That limit is now 400 MB/s.
In one simulated put of 1.5 GB at 80 ms, the owner sent 1.46 bytes per byte with 250 MB/s, and 1.00 with 400 or 500. The put ran at 277 and 283 MB/s.
Eight real cores reach neither limit. There, a limit of 125 MB/s gave 1.67 and 1.85, and one of 200 gave 1.01. The quiet runs above precede this change.

## What is not the limit

- **CPU time is spread evenly.** Of a writer's and a replica's time, BLAKE3 takes 14%, copies and zeroing 15%, TLS 5%, sockets 12% and writes to tmpfs 23%. A core thread needs 2.3 s per GiB, so it ends near 450 MB/s.
- **Against SeaweedFS, a large put is bound by the one disk.** The nodes write 6.07 bytes per byte, because the writer keeps a copy until the certificate, and SeaweedFS writes three. The disk's 774 MB/s allow 128 MB/s.
- **Gets of 200 KB** cost the gateway and the replicas 0.5 ms of CPU time each, mostly in copies and the kernel. Nothing was changed there.

## What remains

A cold put waits 0.45 s for its first piece, while the writer and then the relay open their bulk connections. Opening those earlier would add 20 connections for a lone value.
Its start and end take about 2.8 s in all. The transfer clock remains, for the reason in [value-distribution](value-distribution.md#what-remains).
