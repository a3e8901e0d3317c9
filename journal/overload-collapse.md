# Why an overloaded lab stayed overloaded

## The problem

On 3,000 nodes, the busiest lab was offered 12,700 updates/s on 13 cores. It stayed 100% busy and saved little after the load had halved
([time-at-full-size](time-at-full-size.md)). 13% of all puts were refused, against 1.0% with release 0.4.1. We suspected the new takeovers and read barriers.

**The limit.** A small put costs its writer's machine two packets of 72 µs whether it is saved or refused. At five times the capacity, refusals alone would
fill the machine. Only a client can refuse cheaply, so an overload should cost the nodes nothing and end after one queue's delay.

## Reproduction

`benchmarks/wide_area.py`, changed to put one owner's 12 nodes on one core, of which a busy loop took three quarters. Seven other labs held the replicas. That owner had about
107 shards in 15 groups and two client processes. Each column is **one run** on a shared host, with a timeout of 10 s. The joint checks found no violation in about 195,000 operations each.

| Offered updates/s | Saved a second: 0.4.1 | 0.5.0 | First version of this change |
|---|---|---|---|
| 600, before | 410 | 616 | 491 |
| 5,000 for 10 s, and for 10 s more | 1,889; 860 | 1,890; 517 | 1,060; 824 |
| 600 again, for 5, 8 and 8 s | 84; 97; 162 | 95; 119; 133 | 438; 499; 505 |
| Packets per saved update in those 21 s | 233 to 75 | 219 to 95 | 25 to 20 |
| Highest put p99 | 40 s | 44 s | 10 s |
| Terms from the overload on | 8 | 2 | 0 |

Updates count in the phase in which they were offered, so the releases' 1,890 were saved over 56 s. **Both releases collapse alike, and almost without terms.** The client's
submit path is the same in both. The difference at full size is thus probably one of machines; these runs cannot exclude a smaller effect of 0.5.0.

The simulator showed the loop. With 1,500 puts/s offered to a machine that carried about 300, nothing was saved, also for 14 s at 150/s.

1. The windows were per shard, with a floor of 32. A load over many shards and clients never met them, and they shrank only when a write had ended.
2. Each late write sent its own probe, and then tried the lab's other nodes in turn, which share those machines: 11,800 writes and about 11,000 probes a second.
3. On real sockets, a full send buffer counted as a transfer in progress. That extended deadlines to 45 s, and was subtracted from the latency that the windows saw.

## The design

`docs/architecture.md` has the rules. The changes were measured in this order, in the simulator with one seed each, and not each alone.

| Step | Load | Before | After |
|---|---|---|---|
| One window per group, shared probes, two searching writes (only together) | One saturated machine | 0 saved/s, no recovery | 490 to 990/s; no refusal 2 s after the end |
| Pool window with a floor of 16, not 256, and faster steps | Every machine saturated, 2,400 updates/s offered | 9 to 296/s; the light lab had refusals | 202 to 596/s; it had none |
| The pool window follows all votes, not the first (with a fairer simulated scheduler and more keys) | The same | Get p50 of 0.9 to 2.3 s | 760 to 1,010/s; get p50 of 0.5 to 0.75 s |
| Writes enter the pool window before their group's | One lab, with reads, 2,500/s offered | 255 to 560/s | 506 to 687/s after the first 4 s |

The scenarios `overload_one_lab` and `overload_all_machines` define the capacity as the highest rate with a median put of at most 500 ms. At five times that, two seeds each saved 1.4 to 2.1 times
the capacity, because longer queues make larger commits. That definition is lenient: a ramp to the first refusal found about 810/s in a pool that saved 580 to 1,090/s under overload.

| Option | Verdict |
|---|---|
| A window per node or machine | Not built. A group without a quorum, or with slow replicas, would block its writer's other groups |
| An explicit congestion signal from the writer | Not built. Batch jobs keep machines busy anyway, so slow disks would still need a learned base latency |
| A limit of the recent completions plus a floor | Not built. A commit completes a whole window at once, so the limit would grow at any latency |
| A target of 500 ms | The third column above. Fixed costs alone caused that latency, so the busiest groups were limited, and 750 calls were refused at a rate that 0.5.0 had carried. The target is now 1 s |
| Raising the base latency after 5 s of slow writes | A full queue always does that, so the target doubled in every overload. It now takes a minute, or three times the base |

Further failures on the way:

- While a writer was silent, each permit went to the write nearest to its deadline and returned at once. The window then limited nothing: 2,327 requests for 2,000 writes.
- The pool window took a lasting delay for a longer network path, and reset its base every 5 s. The saved rate sank from 1,090 to 580/s in 20 s.
- The simulator first charged a packet by extending its core's busy time. That reordered the waiting processes, and gave a p99 of 2 s below the capacity.

**Costs.** Saturated machines are shared between client processes, not between labs. An overload that lasts for minutes raises the latency of accepted writes to about 3 s.
A writer that was just slow is replaced up to 1.5 s later.

## The final code on real processes

`wide_area.py overload --labs 8 --servers 8 --clients 4`, with 12 machines on 8 cores of a busy host, so the generator competed with the nodes. One run per column, and no violation in any.
All columns have the node-wide commit clock and the byte credit for large values, which by themselves already ended the collapse in this milder plan.

| | Without this change | With it | With it, again | With it, but uploads postpone no wait for a window |
|---|---|---|---|---|
| Saved of an excess of 1,800/s | 452 | 1,065 | 1,435 | 574 |
| Highest put p99 in the overload | 11 s | 21 s | 13 s | 15 s |
| Refusals in the next 5 s; in the 15 s after those | 114; 0 | 986; 402 | 7; 0 | 18; 0 |

The second column missed the recovery, and we did not find out why. The last column tested one guess, showed no clear gain, and was not kept.
The plan `growth`, without the inherited nonces and the new windows, had all 8 owners within 250 ms after its first 10 s, and no refusal.

## Outages

Every unreachable replica started a discovery for its shard: five requests, two of them to a random lab. With a tenth of the nodes down, 41% of the shards have such a replica.
That probably explains much of the rise from 35,700 to 56,400 communicating pairs at full size. All shards of a process now share one budget, and a read without a quorum asks the running members again only every 2 to 4 s.
In `lose_quorum_under_load` at 500 updates/s, with an owner without a quorum, the running nodes handled 2% and 4% more packets in two seeds. The simulator has no tasks, so resubmissions are not covered.

## Growth

A write that meets a seal waits for it, and is then sent again. The successor's first commit also needed a confirmation, because its writer knew no comparison nonce. A seal is neither a restart nor a comparison,
so each member now keeps its nonce, and the writer those that it knows. In `grow_from_one_shard`, that alone cut the worst owner's p99 from 279 and 245 ms to 183 and 197 ms.
The slowest put still takes about 500 ms, probably when a new group's writer opens its term.
