# What a node costs besides its updates

## The problem

On 3,000 nodes, a line through the runs at 5,000 and 25,000 updates/s put the fixed cost at 14 ms of CPU time and 90 packets, sent or received, per node and second
([time-at-full-size](time-at-full-size.md)). Sixty forks raised each machine's active peers from 80 to 157, and the pool's packets from 0.9 to 1.3 million a second.
`jesper status` took 13 s. A model did this work. Unless a row says otherwise, real processes ran on a host with a load average of 40 to 200, so their CPU times vary by a factor of two.

## Only a third of the fixed cost is fixed

We gave 180 nodes in 12 labs the large run's 4.2 shards per node, and then its 1.7 updates/s per node. One run:

| Per node and second | Idle | With that load |
|---|---|---|
| CPU time, ms | 5.5 | 16.6 |
| Wake-ups of the event loop's thread | 25 | 63 |
| Packets sent, with bare ACKs | 12.4 | 48.4 |

The load reproduces the line's intercept, but two thirds of it are updates that share no packet, signature or fsync. The line mistook them for a constant, because batches grow with the rate.

We expected a few hot functions. The idle profile was flat: the top function of the node had 2%, and a wake-up cost about 200 µs, because it finds cold caches. So the counts matter, not the code.
Under load, shard timers took 12%, of which 7 points read the parent's descriptor from the spill file.

## Packets by kind

`jesper-sim scale --labs 12 --nodes-per-lab 15 --shards-per-lab 60 --rate 170`, one seed. Packets sent per idle node and second, without ACKs. The kinds are independent, so each row is one change's own gain.

| Kind | Before | After | Change |
|---|---|---|---|
| Checksums | 2.00 | 0.07 to 0.24 | Ask a neighbour only until it has confirmed the last change. The holder of an item keeps offering it, so a missed flood is repaired as fast as before |
| Probes | 2.01 | 0.70 to 0.89 | A rotation through the lab at half the rate has the mean detection time of random probes, and a bound. Replicas are probed after 15 s of silence |
| Usage polls | 0.39 | 0.23 | Rare while no local owner can reach its quota before the next one. A lab of 50 nodes polls every 25 s, this one every 7 s |
| Audits and spot checks | 1.07 | 1.07 | None |
| All, with the rest of the moves | 6.15 | 2.33 | |
| Iterations | 14.4 | 4.9 | Those, and ticks of 100 ms only while some state awaits one: 10 timer wake-ups become about 1.5 |
| All under load; iterations | 21.7; 48.2 | 18.8; 38.1 | Appends and receipts are 13.4 of the packets |

Real processes, alternately, with all changes and the cached descriptor:

| Per node and second | Before | After |
|---|---|---|
| Idle: CPU time, ms | 2.4 / 4.0 / 3.7 | 1.7 / 1.8 / 1.6 |
| Idle: wake-ups of the event loop's thread | 19 / 29 / 29 | 8.6 / 6.9 / 6.3 |
| Idle: packets | 10.1 / 12.8 / 11.4 | 6.4 / 6.2 / 5.6 |
| Load: CPU time, ms | 25.8 / 22.7 / 12.0 | 18.8 / 12.1 / 12.4 |
| Load: packets | 23.5 / 48.4 / 41.6 | 23.8 / 39.8 / 38.4 |

**The aim was a tenth, and the result is a half.** Under load the gain is within this host's noise. Audits are now the largest part, and their rate is the detection time that the guarantees state.

| Not built | Why |
|---|---|
| Rare spot checks that become frequent after a miss | A replica would then store the values only for a short time after each miss |
| Bursts of spot checks that share packets | With two groups per node, a burst must cover a minute to save two thirds: under 1% of the target's packets |
| Holding background frames until another packet leaves | Gossip neighbours and co-replicas exchange nothing else, so there is no such packet |
| Rarer reports between healthy replicas | They find a fork whose two sides are both certified. 0.45 packets less, for 22 s instead of 14 s |
| Tiers pushed instead of polled every 5 s | 0.5 packets with ACKs, about 0.3% of the target's |
| One lease exchange per lab instead of three | A lab's other nodes would wait for a lease while that one node is down. It saves about 400 packets/s in the pool |

## Forks

A new disk must not restart a penalty, so every node asked five changing directory nodes about each fork. A node cannot know that a fork is new, but its neighbours can show that it is old.
Each summary now carries the time of one fork. Only a node whose own time is later by a thousandth of the penalty sends one batch to five labs, and three of those must still agree.
A liar can cause such a batch every 32 s, and nothing else.

| Option | Result |
|---|---|
| Only directory nodes ask, and the others trust their lab | Not built. 180 nodes would still ask after each fork, and one wrong clock would end a penalty for its whole lab |
| A time in the flood itself | Not built. A liar that delivers first, with a fresh time, would restart the penalty |
| A sample in each summary | Chosen. With 168 nodes and four forks, the median node's peers in 10 s rose from 19 to 53 before, and from 14 to 19 now |

## Tasks

A profile of 60 labs with 800 tasks/s had 55% of its samples in the core and disk threads, for 0.87 commits per task. Tallies took about a sixth, and the sandbox under 2%. The countersigner subtracted
the latency of a save from its 50 ms, which left no batching between sites. It now uses 100 ms, which [task-cost](task-cost.md) had rejected for its latency; tasks have no latency target, and packets do.
`jesper-bench run peak --labs 12 --rate 2 --tasks-per-update 200 --duration 10s`, alternately, with 4,026 tasks each. The CPU times also include the idle savings, at most 0.6 s.

| | Before | After |
|---|---|---|
| Commits | 2,700 / 2,627 / 2,678 | 1,224 / 1,236 / 1,246 |
| Node CPU time per task, ms | 4.8 / 4.0 / 3.9 | 2.9 / 2.7 / 2.8 |
| Task p50, ms | 52 / 92 / 50 | 89 / 85 / 86 |

The gain is smaller where the receipts' group commits at every tick anyway. A failed save is now repeated within 1.6 s instead of 5 s, so that counts complete sooner after an outage; that was not measured.

## `jesper status`

It verified all lineages on one core, received each six times, and only then asked the nodes, in batches of 500 on new connections. Now two nodes supply each owner's lineage, all cores verify, and the nodes are
asked meanwhile, on connections that the rechecks reuse. An owner is listed again from six nodes if a report contradicts its list.

With 600 nodes and 8,000 shards on one quiet machine, and four cores for the command, nine runs each took 1.9 to 2.8 s before and 0.8 to 1.3 s after. That has no wide-area round trips, of which the batches caused most.
The command still needs 2 s of CPU time there, so 3 s on 3,000 nodes is possible but unconfirmed.

## 3,000 simulated nodes

With one shard per node, the run needed over 24 GB and had not left its moves and settling time after 11 minutes of CPU time: each of 180 directory nodes verifies and keeps every seal. The default is therefore ten shards per lab.

## Review

A model that did not write this reviewed it, and found one regression. Only directory nodes and a shard's members hold an excess fork, so a new replica's neighbours could not show that its copy was late,
and an ended penalty restarted on that node. The repeated excess items now count as samples, and a node that held one much earlier answers with its time.

It also found the traffic test failing: 24 idle packets per node with 70 nodes, and 37 with 210. The idle phase began a fixed 30 s after the splits, while 38 seals of dividing groups were still to come.
It now begins after 30 s without a seal, with the same limits and seed, and the medians are 26 and 25.
