# Replica groups on one machine

## Problem

The first version with replica groups and without commit epochs (b4fb9dc) was slower than db20a57 on one 32-core machine.
It saved 47,000 to 52,000 puts a second in the etcd comparison, against 100,000 to 137,000. In the main job at 30,000 updates
a second, its best run had 3.25 updates per commit and 606 µs per update, against 4.5 and 559 µs. The host was so busy that neither held that rate.

## Groups of a new pool

A lab halved a group once per 4 s round, so one writer served a whole short run. A lab with more shards than nodes now also assigns groups
during the second after each succession. The comparison waits for those moves, as it did for the moves after a split. Together
that gave 83,000 to 186,000 puts a second. Without the condition on the shard count, a lab's first split moved one half at once,
which broke the premise of `restart_signer_in_successor`.

We also raised the candidate ids of a new group from 8 to 64, guessing that overlapping groups limit ranges. The runs show
no gain beyond their noise: 11,900 to 21,000 ranges a second before, and 14,700 to 23,400 after.

## Pacing and ticks

`main_job.py --rates 20000 --preload 60000 --seconds 6 --warmup 12s --timeout 3s`, with the variants in turn. Each cell has the nodes' µs per
update, and the put and get p99 in ms. The virtual CPUs waited 513, 154 and 47 s for their host in the three rounds.

| Variant | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Run-queue pacer, and quiescent replicas tick every 500 ms | 1,850; timeouts | 890; 614 / 688 | 876; 139 / 119 |
| Every shard ticks every 100 ms | 1,255; timeouts | 901; 1,040 / 1,130 | 905; 315 / 311 |
| No run-queue pacer | 1,215; timeouts | 951; 1,786 / 918 | 955; timeout / 426 |
| At least 80 ms between a group's commits | 983; 2,195 / 1,819 | 814; 158 / 72 | 851; 139 / 46 |

The slower tick saves 1 to 3% in the two usable rounds, and the pacer 6 to 8%. On separate one-core machines the pacer gained nothing, so it stays only
for machines with several cores. The last row became `commit_pacer.rs`: a node commits once per eight paced rounds, and at least every 96 ms.
We did not try a simpler control law for the pacer.

## Profile

Shares of the nodes' samples at 6,000 updates a second on 1,500 shards, with 2.3 ms of CPU and 1.12 updates per commit (14a33d2, a shared machine).

| Part | Share |
|---|---|
| The disk thread, of which `fdatasync` is 10 points, and waking it | 21% |
| Sockets, TLS, decoding and `epoll_wait` | 23% |
| Verifying / creating signatures | 10% / 3.5% |
| Replaying / staging commits | 7.4% / 2.5% |
| Client requests, of which reads are 1.5 points | 3.6% |
| Jobs and tallies, with their signatures | 5% |
| The shards' timers (2.9% with the 100 ms tick) | 1.5% |
| Audits / work accounting, unless inlined | 0.2% / 0.1% |

We had suspected the work accounting, the audits and the shard lookups. System calls take 40%, so the count of syncs and packets is the cost.
For some seconds after 1,500 splits, the gossip of successions and first sizes takes another 15%, which distorts runs with a short warm-up.
