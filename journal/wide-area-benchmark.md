# A wide-area benchmark on one machine

## The problem

A run of fc792cd on 3,000 nodes missed its latency targets. Its analysis found two causes, among others:

- **Stalled writers.** A successor takes all shards of a writer that stalls, and the preferred writer retakes them as soon as it answers. Three labs started 560 of 713 terms.
- **Fork traffic.** After a fork, every node asks other labs when they first held the evidence. After 60 forks and an outage, the pool sent 1.25 million packets a second instead of 0.90.

Reproducing either needed a cluster or a patched build. A fix could therefore not be measured cheaply on the binaries that users run.

## Options

| Option | For | Against |
|---|---|---|
| The prototype: a patched build, and a relay that reflects packets within one network namespace | It matched real machines within 4% in packets per update: 24.1 against 25, and 19.3 against 20 at twice the rate. Put p50 / p99 was 107 / 199 against 111 / 208 ms | It measures other binaries than the released ones, and CPU utilization must be injected |
| netem | No relay to maintain | It is not in every kernel |
| **One network namespace and one core per machine, with a relay between their TUN devices** | Unchanged binaries, also of older commits. It runs the cluster's scripts and their joint check | It needs root and 32 idle cores |

We chose the last: [benchmarks/wide_area.py](../docs/internals/benchmarks.md#a-wide-area-pool-on-one-machine).

It does not model the kernel's cost of receiving packets, which falls on the relay's cores, nor separate disks, memory or clocks. All pairs of sites have one round-trip time,
without jitter. Effects that grow with the pool are small on 72 nodes: about 372 of the 378 pairs of machines are active before any fault, so it cannot show a growing number of peers.

## The first runs on an otherwise idle machine

One run per plan and commit, on the machine of [cost-of-0.5.0](cost-of-0.5.0.md). Its host was quiet for fc792cd. It was busy for some part of b227cc0's runs or of the main job after them.
Both commits used the script and the relay of b227cc0:

```sh
python3 NEW_CHECKOUT/benchmarks/wide_area.py target/release PLAN --brief --relay NEW_CHECKOUT/target/release/jesper-bench
```

A run took 130 to 135 s. Each saved about 1,800 updates a second and refused nothing. The joint checks found no violation in 253,524 (`stall`) and 242,896 (`forks`) operations per run.
Each cell has fc792cd, then b227cc0.

| Plan | Phase | Put p50, ms | Put p99, ms | Get p99, ms | Range p99, ms | Terms | Packets per update | Server CPU µs per update |
|---|---|---|---|---|---|---|---|---|
| `stall` | `ramp` | 114 / 115 | 204 / 212 | 182 / 184 | 217 / 243 | 0 / 0 | 21.7 / 21.9 | 2,063 / 2,076 |
| | `before` | 113 / 114 | 157 / 163 | 178 / 178 | 202 / 243 | 0 / 0 | 20.9 / 20.9 | 1,983 / 2,104 |
| | `stall` | 135 / 139 | 1,818 / 2,228 | 1,556 / 1,572 | 1,622 / 1,589 | 590 / 599 | 25.2 / 26.4 | 2,235 / 2,334 |
| | `stalling` | 133 / 135 | 1,933 / 2,260 | 1,572 / 1,556 | 1,589 / 1,605 | 1,377 / 1,432 | 24.1 / 24.4 | 2,345 / 2,265 |
| `forks` | `ramp` | 114 / 114 | 208 / 212 | 184 / 182 | 245 / 245 | 0 / 0 | 21.3 / 22.1 | 2,076 / 2,183 |
| | `before` | 114 / 114 | 178 / 165 | 184 / 180 | 245 / 196 | 0 / 0 | 22.0 / 21.3 | 2,373 / 2,034 |
| | `forks` | 113 / 120 | 165 / 208 | 208 / 243 | 10,000 / 10,000 | 50 / 50 | 26.0 / 25.7 | 2,292 / 2,691 |
| | `after` | 114 / 113 | 155 / 155 | 180 / 180 | 188 / 182 | 5 / 5 | 23.1 / 23.0 | 2,180 / 2,209 |

| Effect | Real machines, fc792cd | The prototype, single runs | This benchmark, fc792cd / b227cc0 |
|---|---|---|---|
| Put p50 and p99 without faults | 111 and 208 ms on 24 machines | 107 and 199 ms | 113–114 and 157–208 ms / 114–115 and 163–212 ms |
| Packets per update without faults | 25 on 24 machines | 24.1 | 20.9–22.0 / 20.9–22.1 |
| Stalled writers | 713 terms on 3,000 nodes | 468 terms and a put p99 of 1,278 ms. With failback delayed by 60 s, 59 and 245 ms | 1,967 / 2,031 terms in 44 s; put p99 1,933 / 2,260 ms |
| Packets after the forks | +39% on 3,000 nodes | 231,000 per 10 s, or 55% more than the 149,000 without the queries | +5% / +8% per update |

The plans differ from the prototype's, so only the directions of the last two rows are comparable.

- **The stalled writer reproduces clearly.** Release 0.5.0 does not delay failback, and its put p99 under stalls was 17 to 23% higher. One run cannot separate that from the host's load.
- **The fork traffic reproduces only weakly.** Packets per update rise by 18% / 21% during the forks. The rise after them, 1.1 / 1.7 packets, is about as large as the 1.2 between fault-free phases.
  To judge a fix, use a lower `--rate` or more nodes; neither was tried.
- The benchmark counts 12 to 16% fewer packets per update than the real machines did, so the prototype's 4% does not carry over. The cause was not isolated.
- In the `forks` phase, both commits report a range p99 of 10,000 ms without a refusal. That was not investigated.
