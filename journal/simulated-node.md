# One event loop for the node and the simulator

## Problem

The simulator had its own event loop around `Core`. A design review by a model listed what it therefore never ran:

| Production | Simulator before |
|---|---|
| Admission, iteration pacing, commit interval, clone detection | Absent |
| Encoded frames on two lanes, in bounded queues | Rust values on one link of unlimited bandwidth |
| A full queue drops silently | Every loss reported a link failure |
| Preflights and postponed deadlines for large values | Off |
| A shutdown lasts 200 ms to 5 s | Killed after 50 ms |
| Iterations take CPU time on shared cores | No time |

At 3,000 nodes, the tail latency came from saturated and stalled machines, which no seed could replay. Timers also used
the wall clock, so one step of it ended every grace period and lease at once.

## Decisions

**Two clocks.** `Context.now` is `CLOCK_BOOTTIME`, and seven kinds of stored or sent times read the wall clock. The core
uses time 0 for "never" in a dozen fields, so the driver adds 2^50 µs to the reading instead of making each an `Option`.
Separate types for the two clocks would have touched 60 files. Instead, a simulated reboot restarts the monotonic clock
at a lower value, and clock jumps move only the wall clock, so a mixed-up reading differs by years.

**A crate of its own.** `jesper-event-loop` has `Node`. In `jesper-node` it would make the simulator link the job
sandboxes, and in `jesper-protocol` it would make that crate depend on the transport.

**The waits are data.** The old loop blocked in four ways. `poll_wait` returns them as an enum, and each driver maps them
to its own timers. That is the part that a node working in ticks will change.

**The send queues stay in `jesper-net`.** Connection tasks and service threads share them, so moving their bytes into
`Node` would add a copy or a lock. Their limits are one pure function that both transports call. `Node` selects the lane,
shares the encoding of a large commit, and decides what a failed send means.

**Packets stay values until they arrive.** Filters and liars edit Rust values. A queue holds the value with its encoded
length, and the receiver gets what the encoding decodes to. Real byte streams would also have run the frame decoder,
which has a fuzz target, but every script that drops or delays one message would have had to change.

**Bandwidth by turns.** A connection reserves 16 KiB of its sender's uplink and its receiver's downlink at a time. That
shares a link between connections as TCP does, and a small frame on an idle connection needs no further event. A single
FIFO per interface would put a vote behind a whole value, which is what lanes prevent.

**Scenarios have no CPU or bandwidth limit unless they ask.** All 252 then passed unchanged. Half of the random runs have each.

## CPU costs

Profiles of the main job on Zen 5 cores gave these figures per update:

| | 24 labs on loopback | 80 ms between sites |
|---|---|---|
| Iterations; frames sent or received | 1.0; 18 | 11.1; 29.6 |
| TLS, TCP, scheduler, framing, protocol, timers, allocation | 276 µs | 1,249 µs |
| Signatures | | 3.15, 49 µs |
| Verifications | | 5.5, 132 µs |
| fsyncs, with parity files | | 2.62, 394 µs |

The first two rows solve to 84 µs per iteration and 11 µs per frame. A third profile, with one owner, then predicts
103 µs where 71 were measured. The others give 16, 24 and 150 µs. The store, the tree and hashing are charged as a multiple
of the core's own work estimate. My first guess of 5 gave 2,820 µs per update in the first version of the load; 2 is fitted
to the measured total there, so agreement in CPU time is no evidence. The counts were not fitted.

`jesper-sim load --seconds 4` (24 one-core machines, 1,800 updates/s) against real processes behind a relay:

| Per update | Simulated, first version | Simulated, with a preload | Measured, with tasks |
|---|---|---|---|
| Iterations | 10.6 | 10.1 | 11.1 |
| fsyncs | 2.47 | 2.24 | 2.62 |
| Signatures | 2.84 | 2.58 | 3.15 |
| Verifications | 5.0 | 3.4 | 5.5, or 4.6 without jobs |
| Packets without bare ACKs and jobs | 16.4 | 15.3 | 15.4 |
| Node CPU time | | 1,778 µs | 2,167 µs without tasks and tallies |
| Put p50; p99 | 105; 140 ms | 105; 139 ms | 107; 199 ms |

The first version agreed better by accident: its shards were still splitting and moving. At 200 updates/s on 300 nodes it
reported 62 verifications per update, so the load now writes every key and waits for the seals first.

The simulated tail is too short: it has no jitter, preemption, tasks or client CPU time.

## What it costs

In a debug build on a busy machine, all scenarios took 148 instead of 140 s of CPU time, two load scenarios 16% and 28%
more, and 60 random seeds 14.4 instead of 10.8 s (new faults changed those runs). Encoding and decoding are 6% of a
profile, the send queues 4% and the event loop's own code 2%.

## What it found

- `serve_invented_ancestor_state` sent a page of 516 items, and the decoder accepts 512. It had tested an attack that no
  node could receive. It now sends two pages, and any malformed frame fails a run.
- `hand_over_under_load` failed with 4 of 20 seeds, which had been put down to a tight limit. A deposed delegate took itself
  for the selected writer until its next tick, and held writes for up to 100 ms.
- One request that a script passed to a core directly saw the wall clock of the node's previous iteration. That was the simulator's fault.

## What the new scenarios show today

| Scenario | Behaviour | Fails when |
|---|---|---|
| `slow_down_writer_machine` | With a saturated core, the first shard leaves after 25 to 30 s, and then one per 4 s | The machine reports no idle time |
| `stall_writer_machine` | Put p99 of 2.2 to 2.7 s, for stalls of 1.5 s | |
| `overload_replicas_with_reads` | 39% of the flood is served. The owner's gets take 450 ms, and at most 1.1 s | The flood is charged to the owner's lab |
| `pace_nodes_on_shared_cores` | Iterations are paced under load only | The machine reports no CPU wait |
| `transfer_large_value_on_slow_link` | 2 MiB take 8 s with a timeout of 3 s | The transfer clock is off, or there is one lane |
| `fill_queue_to_slow_replica` | The replica fetches the dropped commits | A full queue counts as a link failure |
| `step_clocks_during_outage` | The replica keeps its grace period | Timers read the wall clock |

Wrong guesses: the large upload first ran beside gets, and passed with one lane, because gets do not go to the writer. The overload's
first limit, 1 s for every call, came from two seeds and was exceeded by up to 82 ms in 6 of 100.

## Review

A model that did not write this reviewed it. It compared the loop with the earlier driver and found no lost wake-up, and no change in the order of
disk writes and sends or in the shutdown. The only monotonic readings that leave a node are the opaque ids of lease and log state requests.
Its runs of further seeds found no loss and no wrong answer, and three other failures:

- `move_replicas_to_new_node` demanded an unreachable balance ([the scenario's fix](bugs/small-groups-move-first.md)).
- `report_invented_writer_to_rebooted_replicas` told one of two lies, by the parity of its seed, and failed with 16 of the 30 even seeds below 60.
  One rebooted replica adopts the liar's term and the other stays unverified, so writes stop while the liar is down. That half is now
  `report_invented_counter_to_rebooted_replicas`, and [fixed](bugs/liar-blocks-rebooted-replicas.md#the-same-stall-with-an-invented-counter).
- Two of 296 runs with mass loss timed out after two or three retirements. The seal that followed the wait for their leases kept the retired replicas,
  and the successors started that wait of 11 minutes again. This is open.
