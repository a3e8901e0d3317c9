# An overloaded shard

## Problem

On one-core machines with an 80 ms round trip, one shard was offered 5,000 appends/s, about twice its writer's
capacity. For two minutes nearly all of its writes timed out and it hardly split, although the lab had 80 nodes.

## Reproduction

A loopback pool of 6 labs with 8 nodes each, `split_updates_per_second=300` and `split_record_count=50000`. A script
limited each node of the first lab to 5% of a core: it read the process's CPU clock every 3 ms and sent SIGSTOP or
SIGCONT. The machine was shared (load average about 80 on 32 cores), so runs vary widely.

```sh
jesper-bench run bulk --dir POOL --owners 1 --rate 5000 --duration 30s --value-size 256 --threads 3
```

## Cause

Congestion collapse: nothing limited a client's writes in flight. Once the backlog exceeded about a second, each
waiting write sent its own probes, tried the next node, was redirected and was sent again. For 150,000 writes the
lab's nodes received over a million frames and sent half a million refusals, and several of them used their whole CPU
budget. In two such runs the lab signed only 89 and 132 commits. A split needs a rate measurement,
a round of approvals and a certified seal from one writer, and the writer kept changing.

## Decision

Each client process has a congestion window per shard (`write_window.rs`). It is unlimited until a write takes more
than 1 s, then falls to the number of writes still in flight, but not below 32. Each write saved within 500 ms raises it
by one. Successors inherit it. The other writes wait in the client, where expiry and rerouting cost the writer nothing.
Nodes, safety rules and the wire format are unchanged.

Three runs of each variant, the four variants side by side; no run had a violation:

| Variant | Writes saved | Median latency | Seals | Frames received | Kept |
|---|---|---|---|---|---|
| Before | 5%, 7%, 9% | timeout (10 s) | 0 to 1 | 1,030,000 to 1,070,000 | |
| Window | 93%, 95%, 98% | 0.6 to 1.1 s | 64 to 83 | 260,000 to 290,000 | yes |
| Also block new writes while none has ended for 500 ms | 92%, 99%, 67% | 0.7 to 6.2 s | 44 to 76 | 270,000 to 280,000 | no |
| Also split as soon as the 3 s update budget is exceeded | 95%, 99%, 99% | 0.7 to 1.5 s | 111 to 116 | 310,000 to 350,000 | no |

With the window, at least 96% of the writes were saved in each sampled second from the twelfth on. The last two
variants gained nothing beyond the variation between runs, and the earlier split created about 50% more shards.

| Other check | Before | Window |
|---|---|---|
| `--threads 8` (eight independent clients), writes saved, one run | 6% | 95% |
| `peak` updates instead of `bulk`, writes saved, one run | 8% | 51% |
| No CPU limit, `uniform --concurrency 4096`, puts/s, three runs | 18,300, 16,600, 33,600 | 14,600, 22,700, 22,400 |
| Client CPU time in those runs | 8.2 to 8.9 s | 8.3 to 9.1 s |
| No CPU limit, `uniform --fault pause`, p99 and maximum, one run | 1.1 s, 2.0 s | 1.1 s, 2.7 s |

The throughput runs are too noisy to exclude a moderate regression. Without `--preload`, `peak` sends 60% of its updates
to 1,000 keys, and a shard with fewer than 1,024 records is not split for load, which probably explains its 51%.

## Wrong guesses

- The split trigger and the wait for `can_commit` and for moves. Unchanged nodes split well once clients limit their load.
- The writer's deep queue and its sends to learners. Neither had to change.
- That the burst before the first slow write ends needs its own rule. That rule is the third row above.

## Open

- `scaling.md` has the later runs on separate machines. They also removed the minimum of 1,024 records.
- The minimum window is per process, so hundreds of processes can still overload one writer.
- Rounds had no time limit, so a busy writer could be taken for a failed one. `overload.md` continues from here.
- One ascending key sequence always goes to one shard. The workload has eight.
