# Independent promise check

The checker in `tests/promises/` was written apart from the system, without reading the checkers of `jesper-bench` or
the simulator. `test_checker.py` makes each check fail. The checker judges answers. It does not verify signatures itself:
it passes each exported proof to `jesper verify` and compares the proved version with the answer.

## What is promised, and what checks it

| Promise (README, `docs/guarantees.md`, `reads.md`, `tiers.md`, `operations.md`) | Check |
|---|---|
| P1: a saved write has receipts of three replicas in other labs | `too few receipts`, `offline verification` |
| No saved write is lost; a retried or refused write applies at most once | `write order`, `version saved twice`, `applied twice`, `not read back` |
| P2: single keys are linearizable, also for new clients; absence is never a refusal | `stale read`, `version changed`, `compare-and-set` |
| P2: a client's counters never decrease, also with `--allow-stale` | `client regression`, `counter order` |
| History is complete and never changes | `false history` |
| P3: a range is complete or refused | `omitted key`, `malformed range`; each row also counts as a read |
| P4: no forged record is served | `forged value`, `version without a write` |
| P4: a task counts once; a recount is exact or says that it is not | `two work receipts`, `wrong worker`, `inflated count`, `lost count` |
| P5: a fork yields transferable evidence within 30 s | `late evidence`, `lost evidence`, `offline verification` |
| An honest lab is never convicted | `honest lab convicted` |
| Progress with two replicas, the writer or the owner down; audits; repair; reported loss | `test_faults.py` |
| A full disk refuses puts, keeps serving reads and loses nothing; a write refused for overload applies at most once | The checks above, under those faults |
| A rolling restart fails no request | No `refused` status in the history |
| A pool can be founded, extended, drained and restarted from the manual | By hand, below |

Not checked here: privacy, quotas, sandboxes, snapshots, purges and the S3 gateway, which have only their own tests.

## What it found

| Bug | Cause | Fix |
|---|---|---|
| P1: writes were reported as saved with two receipts (1 of 9 attempts to reproduce) | A retry was confirmed at a head that only a forced seal certified | The client waits for a commit with three replicas' receipts |
| P2: `Client::get_history` returned 2 of 4 saved versions, with no label | On a forked shard it asked one replica, which lagged because its disk was full | `Consistency::Saved`: a quorum read that a fork does not stop. The first fix left a race into the same fallback, which CI found and 4572d0f closed |
| P4: a "complete" recount missed a saved receipt (5 of 16 recounts with one liar) | The same fallback. An intermittent CI failure showed it first | The same |
| After a lost reply, `put --receipt` proved an older version (3 of 16 random fault runs) | The exported history went back past the write | It now ends at the write |
| A replica that denied having 1% of its values was not replaced in 300 s | Each auditor's recheck restarted the others' deadlines | A recheck keeps an overdue challenge |
| `rm` of an absent key took 10 s and exited with 4 on a healthy pool | Probably an attempt left open by a split. Seen once, not reproduced | `rm` reads first. It has no regression test |

Two reports were not the system's fault. The recorder once wrote before its namespace existed. And `jesper-bench` recorded
no evidence time for two forks just after a restart of the whole pool, although evidence against the forked terms was
listed afterwards. It stopped waiting for a lab after one failed poll; it now keeps waiting until some lab has shown the evidence.

Wrong guess: that the two-receipt write could be reproduced with real processes and a fixed schedule. Three such tests
passed on the faulty build, so its regression test uses the client's in-memory pool.

## Separate machines

Sixteen two-core virtual machines ran one node each, for eight labs. Two more recorded about 1,400 operations a second
for 145 s, and then read every key back. One lab's nodes lied (stale heads, omitted records, rewritten history, forged
receipts). Another lab forked every 4 s. The checker allowed 100 ms of clock skew.

| Seconds | Fault |
|---|---|
| 12 to 18 | Power loss on two machines |
| 22 to 30 | A partition through every honest lab, with a client on each side and the liars on both |
| 40 to 46 | A one-way partition of four machines |
| 56 to 60 | Power loss on all 16 |
| 68 to 100 | A full disk on three machines, and from second 80 on all |
| 110 to 115 | One node paused |
| 118 to 129 | Disks limited to 200 operations a second, then power loss on all 16 |

| Commit | Operations | Saved writes | Saved writes lost | Forks | Violations |
|---|---|---|---|---|---|
| e6bef52 | 253,089 | 99,143 | 0 | 35 | The stale history and the two missing evidence times |
| c372789 | 253,203 | 99,308 | 0 | 36 | None |
| 4572d0f | 253,415 | 98,617 | 0 | 36 | None |

Every measured fork had evidence at every lab that the observer could reach within 40 ms. Labs behind a partition were
not timed, and some forks repeated a term that already had evidence. With all disks full, up to 5% of gets were refused,
because their keys were in commits that could not be synced. `forced-seals.md` has the later fix.

On 14 machines, following only `docs/operations.md`, six labs founded a pool, a seventh joined and received a replica of
all six other shards, one node was drained, and every node was restarted in turn. None of the 11,519 concurrent commands
(`put`, `get`, `ls`, and `sync` of 200 files) failed.

One replica was made slow (stopped for 90 ms of every 100), paused and killed in windows of 4 s, between normal windows,
at about 950 operations a second. Nothing was refused. The p99 was at most 1.16 times that of the preceding window for
puts, and 1.24 times for gets, in the eight of nine pairs whose output was kept. By mistake, a second process with that
replica's key ran on a client machine and got the same faults. On one overloaded machine the ratios were 0.7 to 4.4.

## Repeated after the performance work

The write path, admission control, TLS records, forced seals and writer handover had all changed. Sixteen two-core
virtual machines again ran one node each, with `split_record_count=2000`, the same lying lab and the same forking lab.
Four more recorded about 1,300 operations a second, with values up to 200 KiB. The release build had no LTO. The checker
allowed 100 ms of clock skew.

The recorder's read-back shows only a key's latest version. A one-off script therefore added write-once keys and the burst,
and afterwards compared the hash of every saved put, reading overwritten ones with `jesper get --version`.

| Seconds | Fault |
|---|---|
| 9 to 14 | Power loss on four machines, including both of one lab |
| 19 to 26 | A partition through every lab but the liars', with clients on each side and the liars on both |
| 31 to 37 | A one-way partition of four machines |
| 43 to 47 | Power loss on all 16 |
| 54 | One disk wiped |
| 63 to 82 | A full file system on four machines, and from second 70 on all |
| 88 to 93 | One node paused |
| 97 | Both disks of one lab wiped |
| 106 to 116 | Disks limited to 200 operations a second, 10,000 more puts a second for 4 s, then power loss on all 16 (2 s later at e42589f) |

| Commit | Faults | Operations, with the final reads | Saved puts | Lost or changed | Forks | Violations |
|---|---|---|---|---|---|---|
| e42589f | The table | 322,996 | 129,911 | 0 | 32 | None |
| e42589f | Rolling restart | 114,436 | 46,388 | 0 | 0 | None |
| 21604e5 | The table | 323,256 | 129,020 | 0 | 33 | None |
| 21604e5 | Rolling restart | 114,425 | 46,153 | 0 | 0 | None |
| 21604e5 | All file systems full for 35 s, with a power loss and restart of all 16 in that time | 96,214 | 14,672 | 0 | 11 | None |

Each rolling restart sent SIGTERM to the 16 honest nodes 3 s apart, each after `jesper status` said `healthy`. None of the 77,377
and 77,495 requests of the load failed, tasks included.

In the third run, 517 of 2,043 tasks were submitted more than once, and four complete recounts agreed. Evidence reached
every lab that the observer could reach within 1.2 s (1.9 s in the first run); labs behind a partition were not timed.
Eight altered copies of that history each failed the checker: a lost write, a stale read, a forged value, two receipts, an
omitted key, an inflated count, a convicted honest lab and late evidence.

Not fixed: after about 10 s of completely full file systems, most refusals say that the writer "is overloaded" and do not
name the disk. That was 9,687 of the 19,775 refused puts in the last run. Up to 3% of the gets in the 5 s after that run's
restart were refused, and none in the other 9 s until space was freed.

No run destroyed three replicas of a shard, so forced seals are covered only by `test_faults.py` and the simulator. The
median server was about half idle, so these runs say nothing about recovery on saturated machines.

## One machine

Eight labs of two nodes shared a 32-core machine with other work, at load averages of 60 to 200.

| Case | Result |
|---|---|
| First saved write after the writer is killed | 0.06, 0.10 and 0.27 s; at 1 million records 0.03, 0.03, 0.19 and 1.75 s |
| The same after it is paused | 1.89, 1.90 and 1.96 s; at 1 million records 1.89 and 1.91 s |
| A replica that drops 1% of 2,000 values, with default limits | Replaced after 47 s; `jesper status` names it and its auditors |
| 45 s of random kills, pauses, wipes and restored backups, half of the runs with a liar | 16 runs before the receipt fix, where only that bug appeared; 6 of 6 pass at c372789 |

At 1 million records, two further pauses cost only 0.05 s or less, so they presumably hit a node that had already handed
over. The three fastest kills may have done the same.
