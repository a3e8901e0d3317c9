# Independent promise check

The checker in `tests/promises/` was written apart from the system, without reading the checkers of `jesper-bench` or
the simulator. `test_checker.py` makes each check fail. The checker judges answers. It does not verify signatures itself:
it passes each exported proof to `jesper verify` and compares the proved version with the answer.

## What is promised, and what checks it

| Promise (README, `docs/guarantees.md`, `reads.md`, `tiers.md`, `operations.md`, `quotas.md`, `snapshots.md`) | Check |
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
| A forced seal loses nothing that an honest replica holds; a possible loss is reported; a client that saw a lost write refuses | One-off scripts, in the last repetition |
| Evidence reaches every node, also after a partition | The same: each node's `jesper_evidence`, twice a second |
| A put that fails as unavailable (windows, circuit breaker), over quota or with a conflict never applies | The same: no read returns its value |
| A snapshot holds every write saved before it started | The same: its later listing is checked as a range read at its creation |
| An honest lab exceeds its quota only by the documented lag | The same: saved bytes over time |
| No node stores a private value in plaintext | The same: a search of all disks for one private and one shared marker |

Not checked here: the quota and resource limits of a lying owner, sandboxes, purges and the S3 gateway, which have only their own tests.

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

## Repeated with forced seals, overload and quotas

Tree hashes, quotas, the exchange of heads, audits, seals, client windows and work-receipt signatures had changed. Twenty
two-core virtual machines ran one node each, for ten labs, and four more recorded about 1,300 operations a second. One lab
lied as before. Another forked every 4 s, now also during splits and from its running writer. Every saved put and delete
was read back by version. The release build had no LTO, and the checker allowed 100 ms of clock skew.

| Run | Faults |
|---|---|
| Main | The previous table on 20 machines, then two whole labs partitioned for 10 s |
| Rolling | SIGTERM to each node in turn, then a drain and retirement. No liars; `split_record_count=300` gave 209 shards |
| Overload | 20,000 more puts a second for 20 s, disks limited to 5 MiB/s and six CPU-bound processes per machine, with a power loss on all 20 during that and another afterwards |
| Quota | One lab writes 8.7 MB/s past a quota of 100 MB. Power loss on all 20, then full file systems for 27 s with a second power loss |
| Destroyed | The machines of three replicas of a shard are destroyed, and retired 9 s later. One of the other two lies |
| Lossy | One honest replica and the liar are partitioned for 4 s. After a power loss on all 20, the other three are erased and retired |

| Commit | Run | Operations, with the final reads | Saved writes | Lost or changed | Forks | Violations of P1 to P5 |
|---|---|---|---|---|---|---|
| 2c2c5b6 | Main | 333,660 | 130,309 | 0 | 34 | None |
| 2c2c5b6 | Rolling | 151,954 | 64,790 | 0 | 0 | None, and no request failed |
| 2c2c5b6 | Overload | 912,534 | 69,454 | 0 | 14 | None |
| 2c2c5b6 | Quota | 138,285 | 32,454 | 0 | 15 | None |
| 2c2c5b6 | Lossy | 118,410 | 43,005 | 711 | 13 | Only those of the reported loss |
| 44b2de6 | Destroyed | 118,465 | 47,428 | 0 | 13 | None |
| 5de5c9a | Lossy | 117,736 | 42,699 | 697 | 12 | Only those of the reported loss |
| 5de5c9a | Main | 333,056 | 130,648 | 0 | 33 | None |
| 6ef68fa, with LTO | Quota | 137,395 | 31,843 | 0 | 15 | None |

In the last main run, 499 of 2,252 tasks were submitted more than once, four complete recounts agreed, and all 68 snapshots were
complete. Its read-back reached the script's own time limit with 480 versions left, which a second pass then found unchanged.
Thirteen altered copies of each main history each failed the intended check: the previous eight, a gap in a history, an
incomplete snapshot, a second work receipt, a refused put that applied, and a node without evidence.

| Finding | Result |
|---|---|
| `jesper status` said that writes saved *before* a time may be lost. That was the time of the last remaining write, and the lost ones were saved *after* it | Fixed in 5de5c9a, and confirmed by the second lossy run. `test_faults.py` checked only the reported range |
| Puts that failed with exit code 6 or 7 were applied, which was documented only for code 4. After a loss, most puts of a client that refuses the range still apply | Since ed876de, the verification error and `docs/cli.md` say that the write may take effect |
| An honest lab, already refused at 106 MB of a 100 MB quota, saved 21 MB just after all nodes restarted, and 8 MB more 4 s later | Shard sizes are not persisted. Since 6ef68fa, each node persists which owners are over quota. In the second quota run the lab saved 99.4 MB of values by second 12, and no put after either restart |

The lossy run destroys every copy of some writes on purpose, which is limit 7 of `docs/guarantees.md`. All of them were saved
during the partition, in a range that `jesper status` reported. Clients that had seen one refused every later request for a
key of that range. The unchanged history fails the checker, as it must. It passes once that owner's answers and the
tallies of those 4 s, with a margin of 0.3 s, count as refusals. In all three forced-seal runs every shard returned to five copies.

In the overload run, 363,919 puts were refused as unavailable, and none of them applied. The servers' CPUs were saturated.
Their restart on the limited disks took up to 12 s, and refusals ended only when the limits did, so the run shows safety
under saturation, but not recovery under it.

Every node had each item of evidence within 8.3 s of the first node, counting the time for which it was partitioned or
down. Some forks repeated a term that already had evidence: the first main run's 34 gave 29 items. Full file systems are now
named in refusals, which the previous repetition had left unfixed.

The main run was not repeated at 6ef68fa. From its code, not from a run: that fix does not cover an owner that is just
below its quota at the restart. Nor is an owner recorded while the node's disk is full, or in the first 15 gossip rounds
after a restart that restored another owner. Such an owner can exceed its quota until the sizes return.

The circuit breaker has a cost. At 21604e5, clients waited through a 4 s outage of all nodes, and almost no request failed. Now
up to 70% of the puts in a 3 s window of such an outage fail before their timeout of 10 s, and up to 32% in the 7 s partition.

No audit failed in these runs, although the liar also denied 1% of its values. They were shorter than `repair_grace_ms`,
so replacement by audits is covered only by `test_faults.py`.

## After commit epochs and relays

The same 20 servers and four clients, without link-time optimization. No run had a violation, and every saved write was read back by version.

| Commit | Run | Operations | Saved writes |
|---|---|---|---|
| b66fba9 | Three sites 80 ms apart, with power losses, a partition, a pause and a wiped disk | 211,920 | 49,985 |
| 2afa062, 4ed5a78 | A quota, and a fork while its lab is down, then two power losses on all servers | 124,533; 124,047 | 43,835; 44,502 |
| 2afa062, 4ed5a78, 66a392a | All faults of the main run, with a CPU-bound process on every server | 658,480; 658,388; 658,500 | 135,749; 132,146; 137,175 |

32 doctored copies of four of these records each failed the intended check. Commit epochs and relays showed in the counters; read
batching was only inferred from latencies. The fork's stop outlasted all restarts. An owner that restarted at 88 of 100 MB stopped at 103.
The 4 s outage of all nodes now refused no put or get of the nine owners that did not fork.

Not violations, and not fixed: tasks fail during an outage instead of waiting. At the start of a 7 s partition, 8 to 11% of one 3 s window's
gets used up their timeout, perhaps because of TCP's backoff. Around the burst on capped disks, up to 22% of one window's puts failed.

## Release 0.2.0

`run_plan.py` and `check_run.py` check P1 to P5 as above, and these further promises:

| Promise | Check |
|---|---|
| Data of 0.1.0 stays readable, and its shards join groups | Every version saved before the upgrade is read after it; `locate` samples 100 keys |
| Splits, group changes and moves lose nothing and keep keys linearizable | The joint history, with `split_record_count` 50 |
| A node with an old, empty or damaged disk catches up before it answers, and convicts nobody | The joint history; the offenders in all evidence |
| Damaged data is quarantined and reported | `status` must report it. The quarantine's content is not compared |
| Wrong clocks remove no retained version, and are reported | `gc` with a period of 1 hour while all nodes are 400 days ahead; every version is then read |
| A possible loss is refused until its owner accepts it | Listings after three labs lose all disks. The pool is idle, so no write is really lost |
| Progress returns after the faults | Every owner saves writes, and every key is answered |
| No lab crashes another's node | Exit codes and panics, under four kinds of lies only |

Not covered there: uploads of large values, sites, key rotation, quotas, clones, the change feed, and a client with a wrong clock.

Rehearsals on loopback addresses, with debug builds. SIGKILL and SIGSTOP of whole servers replaced power losses and partitions, so no unsynced write was dropped.

| External faults | Saved puts, all read back | Violations | Falsified records detected |
|---|---|---|---|
| Two servers killed, later all | 33,775 | 0 | 16 of 16 |
| Also seven paused for 14 s, and eight killed for 12 s during the forks | 31,707 | 0 | 16 of 16 |
| The same at 600 operations a second per client, at 047273d | 62,189 | 0 | 16 of 16 |

The rehearsals found one wrong answer outside P1 to P5. `status` lists the shards before it asks the nodes, so a shard that was sealed
in between had "0 of 5 copies and no quorum". Polling a splitting pool for 10 s gave 35 such reports, and none once `status` rechecked those shards.

One rehearsal reported forged values and omitted keys. The recorder had failed on a changed error message and dropped its own writes.
An incomplete history looks like a forgery, so read the coverage lines first.

### Review of replica groups and commit clocks

| Question | Result |
|---|---|
| Can a group change pass for an acceptance? | No. An acceptance keeps the slot, and a writer never requests its current one. The model's `accept-on-group-change` mutation serves stale state |
| Can it lose a saved write? | No violation in the model's `keep-replicas`, with one failover |
| Can a lying owner cause more seals? | It could: a group change reset the delay of moves. One replica joined a range 36 times in 180 s, and fewer than 20 times after the fix |
| Can it steer more data? | Not more, but with one seal. Under 0.1.0 it could select split keys so that its data followed any chain of slots, about 12 splits for one accomplice among 60 labs. That is calculated, not measured. Replicas check neither the number of groups nor their shares |
| Were the removed scenarios obsolete? | Four of six. The others also checked that a stalled writer probes its replicas, and that a replica ignores another's certificate notice. `certificates.rs` restores both. A changed loss scenario passed without any move, and requires one again |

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

## Separate machines

40 nodes on 20 one-core machines in two sites, 80 ms apart, with two clients. At `8370185`, with three partitions and power losses of 2 and then 12
machines beside the plan's own faults, the check found no violation in 30,829 saved puts and 45,345 gets, and detected all 16 falsified records.
A second run at `73c1fe9`, with one partition and five power losses, passed too.

## Many seeds

At `8370185`, from seed 1,000,000:

| Runs | Passed | Failure |
|---|---|---|
| Random faults | 50,112 of 50,112 | |
| `send_arbitrary_messages_during_faults` | 50,112 of 50,112 | |
| `send_arbitrary_messages` | 100,031 of 100,032 | A bug. An honest replica on a fork's other branch answered an audit with its own record, failed it, and was replaced in honest owners' shards. Such an answer now leaves the challenge pending. |
| `--mass-loss` | 20,159 of 20,160 | The checker. A key was rewritten after one loss, and a second loss removed that write from the chain in which the checker looked for it. |

At `c05a7cb`, all seeds of the last two rows pass.

`withhold_promise_beside_higher_one` certifies no later term in its 3 s at seed 11, one of 400. The higher promise is reported only after
the first pre-vote, so the failover needs a third campaign.

## Release 0.3.0

Models acting as testers wrote and ran their own recorder and checker, which detects 12 planted errors. It has no rules for S3, Python, `sync`, sandboxes, permissions, proofs or upgrades.

- At be28156, 30 runs with 969 faults and 2.46 million operations had no violation. Eight of them destroyed or rolled back several labs' disks, and lost 3,556 writes, none silently.
- At 5a7cd0e, 11 runs had 1.07 million operations and one report, in a run that destroyed four labs: after the acceptance, a snapshot from before the loss still listed lost versions.
  Reads of those versions failed with an error. That is probably a gap in the checker, because the listing is true of the snapshot; the run was not repeated.
- `check_upgrade.py` failed once in about 45 runs, from 0.1.0 to 52d6933 at a load average of 160: `status` still had a problem 120 s after the last node's upgrade.
  The cause is unknown. The check now prints that status.
- Testers judged two restore tests weaker than before: where clocks disagree, they require a refusal instead of a restoration.
  `test_old_disks_trust_former_writer` repeats its set-up after any failed put, and by reading `test_old_disks_forget_promise` no longer reaches its trigger.

## Release 0.4.0

Models acting as testers ran the same checker, with more kinds of faults.

- At ac96637, 17 runs had 1.36 million operations. One run reported 18 wrong record counts of snapshots; the three that were printed match a namespace that the tester had added.
- At 6a1b0ec, 11 runs with 1.04 million operations had no violation, and the checker again detected its 12 planted errors.
- At c2d7119, 999 of 1,000 random simulator seeds and 300 of 300 with `--mass-loss` passed. Seed 20238 does not converge; several replicas stay
  catching up, as in `bugs/power-loss-stalls-minimal-quorum.md`, but that cause is not confirmed.
- `test_monitor_pipeline_fails_task` and `test_skipped_sleeps_fail_finished_task` required success, and now require a failure that names the cause.
  A tester judged that a weaker promise: those two bugs were redefined, so that no output is lost, and not fixed.
- The simulator runs without parity files, and its power losses do not count as reboots, so it overstates availability.

## Release 0.5.0

A model that wrote none of this release's code made the check, with the recorder and checker of 0.3.0 and new fault scripts. They are not in the repository.
It used the test build on one machine, at load averages of 90 to 200 on 32 cores. Each node had its own tmpfs, and seven pools of 6 to 16 nodes ran.
Every record is checked as in the first table, except for work receipts, and also for feeds, snapshots, retention and conditional writes.

| Commit | Pools | Operations | Saved writes | Faults | Violations | Planted errors detected |
|---|---|---|---|---|---|---|
| 8c78e22f, with the log lines of dd8f76eb | 7 | 312,812 | 49,227 | 117 | None | 21 of 21 |
| b227cc03 | 7 | 314,746 | 51,694 | 108 | None | 21 of 21 |

No request with the default timeout was refused outside a fault and the 5 s after it. These counts are from b227cc03:

| Promise | Faults | What was recorded |
|---|---|---|
| Another lab reads nothing stale with three replicas and the running writer | Two replicas killed or cut off, and one of the other three lies | 1,807 gets, 417 ranges and 286 histories of other labs, beside 2,169 saved writes |
| Without the running writer, three replicas serve no other lab and open no term | The writer paused, or killed and restarted | No such answer or save, and 51 refused reads. With a fourth replica, 594 saves in 6 s |
| A deposed writer serves nothing stale | It and one replica lose the other nodes but no client; then two current replicas stop in turn | 586 reads of other labs with three current replicas, none with two |
| Two old disks lose nothing | Writes are saved on three replicas. Two return from copies, in place and unmarked, without the third; once after a kill of all nodes | Four such rollbacks past 846 saves, three of them unnoticed by peers. All 111 reads were refused, and every write was read back later |
| Restarts, pauses and full disks cost no answer | Kills, pauses, slow nodes, partitions, single rollbacks, 4 kills of every node without another fault, 5 sets of full file systems with 4 restarts on one | 23,687 saves in the two pools with random faults |
| An empty or foreign directory stops the node | 1 start on an empty one, 4 emptied while running, 5 starts on another node's store | All 10 exited with an error, and all 5 nodes rejoined after `replace-disk` |
| Retired replicas stop voting before the seal | Four keep running in a partition with two clients, with a lease of 15 s; two later restart there | 1,648 answers until 13.9 s, the successor's first save at 18.2 s, then 87 refusals and no answer |
| No honest replica fails an audit | All of these | 1,937 passed spot checks, 42 missed ones, and no failed audit |
| Wall clocks change no answer, and remove no version early | 11 steps of 20 s to a year, both ways, on 1 to 16 nodes, with a retention of 6 s | `status` reported 9 of them as `wrong_clock` |
| No confirmed change to a lab's list is undone | Two copies of the directory run commands during 34 outages; 5 commands are killed | 63 confirmed additions, revocations and weights, none undone in the final list, and 25 commands that exited with 4. The keys of 41 users were tried |
| No client silently misses a lost write, and `gc` removes no needed chunk | Four disks replaced while two replicas lag, with a quarter of the puts in chunks, and `gc` throughout | 133 lost writes, none missed silently. `accept-loss` listed 8 incomplete versions, also after `gc --force`; the 6 failed final reads were among them |
| A fork yields evidence within 30 s | One fork by the lying lab | At every honest node after 0.4 s |

The row on lost writes is from a further run. In the first, and in one repetition, the lag outlasted `repair_grace_ms`, and the possible loss lost no write.

### The checker fails when it should

The planted errors include a lost write, a stale read by the owner and by another lab, an omitted key, an undone revocation and an unlisted lost chunk.
A build without two rules also failed, so these fault scripts do reach them:

| Disabled rule | Violations |
|---|---|
| Every start is unverified | 28 wrong answers after the rollback of two replicas |
| A lease expires | 992 answers of retired replicas after the successor's first save |

### Wrong guesses

- The first rollback script copied the disks before it cut off the lagging replicas. They remembered later log positions, so they exposed some rollbacks before the verification mattered.
- The first partition only reset the packets of a connection's initiator. One retired replica learned of its retirement, probably through an idle connection, and the reads ended after 0.4 s instead of with the lease.
- The checker had four false reports, and now accepts exactly these cases. A refusal is `Verification` if it names the liar. A snapshot from before a loss still lists lost versions, whose reads fail.
  It still serves a value of which only an amendment was lost. Cancelling a failed put of a new key writes a tombstone.
- Five running replicas do not always serve reads without the owner. Two that peers have exposed as rolled back are learners until the owner returns, so only three vote.

### Not covered

Power losses, because tmpfs drops no unsynced write; separate machines, the release build and large pools; a lying owner with an accomplice, which only `model/` and the simulator
check; a replica that fetches values on demand; unreadable files; leases of 10 minutes; clients' clocks; key rotation, admissions and removals; work receipts, quotas, S3, Python and upgrades.
Barriers were not counted on the nodes: a read of another lab counts as one if it ran wholly while two replicas were down. The client library, not the checker, verifies signatures.

## Repeated after ticks, datagrams, relays and trimming (2027-01-10)

Another model that wrote none of the code extended the same check, at load averages of 100 to 240. Partitions now block UDP too. After the recovery, each pool
must also save a put to every tenth key, which would show a lasting stall of one shard's writes.

| Commit | Pools | Operations | Saved writes | Faults | Violations | Planted errors detected |
|---|---|---|---|---|---|---|
| c4e542eb, before trimming | The seven above, without those puts | 228,481 | 34,125 | 101 | None | 21 of 21 |
| 4db71c55 | Those and seven new ones | 638,498 | 118,489 | 224 | None | 30 of 30; two more could not be planted |
| 918dd29b | The same | 684,225 | 123,002 | 217 | None | 32 of 32 |

The new pools, at 4db71c55:

| Promise | Faults | What was recorded |
|---|---|---|
| Datagrams change no answer, and UDP is optional | An MTU of 1,500 bytes and a liar. UDP blocked alone, TCP blocked alone, and random loss | 5,024 saves beside 124 lost, 118 reordered, 1,358 duplicated, 160 replayed and 139 corrupted datagrams |
| A started replica votes only with a lease | Three or all six members restart in a partition with half of the directory nodes | No answer and 61 refused reads. With one more directory node, 2,490 saves in 20 s |
| Moves of writers and dropped indexes lose nothing | 22 faults in labs of three nodes: the writer is slowed, stopped, paused, cut off, emptied or rolled back, or killed and then its successor | 4,010 saves and two failed writes. One shard's writer left a running node five times |
| Large values that precede their commits stay intact | 24 faults with delays of up to 15 ms, including full, old and empty disks, and a liar | 337 saved values of 32 KiB to 2.6 MB |
| An overload costs no answer, and ends | Three times, 3,000 concurrent callers while all nodes share one core; once the writer is killed, once a replica paused | 43,157 saves and 7,380 refusals. No read was refused in the 6 s after each |
| Only removed versions that are ten minutes old are trimmed, and never the latest | All wall clocks run 41 times too fast, with `gc`, purges and 12 faults, mostly of disks | 447 trimmed versions, and 67 reads of one. The checker takes trimmed links from earlier answers |
| Of two amendments from the same settings, one takes effect, and a lower quota deletes nothing | Pairs are published at once during 14 outages; every third sets a quota of 100 KB | 29 confirmed and 28 refused. All 16 with too few signatures were refused, and every lab ended with the last one |

The checker had two faults of its own. It reported `IncompletePurge` during an overload as an unexpected error, although that is a documented result; it now requires the purge's
tombstone instead. And one record had no feed from the beginning, by chance, so the planting of errors stopped early; one feed now always starts there.

Eleven writes failed with exit code 4 instead of 8 while the quota was 100 KB. All used an explicit request id, where the load cancels and retries attempts, so an earlier attempt could still apply.

Not covered, beside the list above: a relay that forges or withholds pieces while it runs, because the lying node has no such lie. Relayed pieces, write batches and skipped replicas were not counted
on the nodes; the load only meets their conditions.

## Repeated after deferred commits, appends, grants, levels and job outputs (2027-01-10)

A third model extended the recorder and checker of 0.3.0; the scripts are not in the repository. It used the test build, with three counters and a switch that disables a rule,
on one machine at load averages of 45 to 170. Each node had its own tmpfs, and partitions blocked TCP and UDP. Every pool's record is checked for P1 to P3, forged values, feeds, snapshots,
retention, conditional writes, convictions and recovery.

| Commit | Pools | Operations | Saved writes | Faults | Violations |
|---|---|---|---|---|---|
| c3f5b26e | 6 | 316,234 | 52,891 | 177 | None. A seventh pool found that [a stale scheduler overwrites files](bugs/stale-scheduler-overwrites-file.md) |
| 87e26ba1, with that fix | 10 | 510,218 | 87,020 | 245 | None |
| 02d1dd38 | 9 | 747,008 | 141,524 | 231 | None |

At 02d1dd38, the writers deferred about 94,000 messages to busy replicas, and the faults dropped 3,272 datagrams:

| Promise | Faults | What was recorded |
|---|---|---|
| Restarts, pauses and partitions cost no answer | Also three kills of all nodes, slowed nodes, and blocked UDP | 15,164 saves |
| Nor do old, empty and full disks | Four rollbacks, two replaced disks and four sets of full file systems | 13,217 saves |
| A liar changes no answer, and a fork yields evidence | One lab lies in four ways and forks once, beside 35 faults | 10,035 saves. Evidence at every honest node after 0.1 s |
| Deferred commits and the client's windows change no answer | A node shares one core with a busy process; bursts of 900 callers | 43,815 saves and 20,960 deferred messages |
| Minimal quorums serve nothing stale | Two of six labs are killed, beside a further fault | 11,638 saves and 139 refusals |
| No client silently misses a lost write | Four labs' disks are replaced while two labs lag | 555 lost writes, none missed silently; one read of an old version failed for a lost chunk. A second pool lost none |
| Levels work together | All nodes are upgraded, two go back and forth, and the level is activated, beside 25 other faults | 12,889 saves by clients of both levels |
| Appends and resumed uploads keep their chunks | 30 faults. Puts are killed, or paused beyond a retention of 3 s, beside purges and `gc` | 164 appends, 20 resumed uploads and 397 gets of the right bytes |
| A revoked lab decrypts nothing later, and a third lab nothing | The same, with revocations of users. One reader keeps all keys that it has received | 12 grants and revocations, 376 refused reads of later values, and 48 of the third lab |
| `mv` loses no value | The same. It is killed, and a source is overwritten meanwhile | 34 directories, each with its last values |
| Job outputs are right, and a task counts once | The same. Each pipeline's first stage replaces the previous one's files | 22 jobs, 176 correct reads of outputs, and an exact recount |

The checker detected 20 of 20 planted errors, among them a lost write and a stale read. At c3f5b26e it also failed builds without a rule:

| Disabled rules | Violations |
|---|---|
| `read-quorum` and `watermark` | 243, mostly stale reads |
| `four-receipts`, `four-promises` and `adopt-highest-head` | 2,913, mostly too few receipts |
| `spare-appends` | None at first. Once the load paused appends, a current version without a chunk |

One further pool at 02d1dd38 is not counted: an invalid firewall rule ended its faults early. It had no violation, and was repeated with the same seed.

Not covered: power losses, network delays, the release build, separate machines, wrong clocks, retirements, proxies, the erasure of removed labs, S3 and Python.

## Repeated after batched writes, two deferred replicas and the shorter lease wait (2027-01-10)

A fourth model, which wrote none of the code, extended the previous section's check. It used the test build, at load averages of 170 to 320 on 32 cores.

| Commit | Pools | Operations | Saved writes | Faults | Losses or wrong answers | Refusals over 5 s after a fault |
|---|---|---|---|---|---|---|
| 6fdabef7 | 12 | 581,186 | 99,046 | 247 | None | 417 |
| 8b58a4b3 | 13 | 447,372 | 75,670 | 223 | None | 81 |

At 8b58a4b3, clients held about 8,300 batches of writes, and writers deferred about 59,000 messages. The new pools recorded:

| Promise | Faults | What was recorded |
|---|---|---|
| Retired replicas stop voting before the seal | Four keep running in a partition with two clients, with a lease of 15 s; two later restart there | 2,187 answers until 14.1 s, the successor's first save at 20.8 s, and then 225 refusals |
| The same, if the candidate restarts | Both of the owner's nodes are also killed, 6 s into the partition | 2,108 answers until 13.4 s, and the first save at 19.9 s |
| Watermarks outlast a client's process | 270 kills of clients that share state directories, beside a liar and 26 faults. Every second process makes only stale reads | 6,520 such reads, none below an earlier answer, and 291 writes in flight at a kill |
| Two deferred replicas change no answer | A round trip of 50 ms for TCP and UDP, 100 further callers and 16 faults | 4,125 saves, and about 2,200 selections of two replicas |
| No client silently misses a lost write | Four of seven labs' disks are replaced while two labs lag | 27 lost writes, none missed silently. The two pools of eight labs lost none |

The checker detected 20 of 20 planted errors at each commit, among them a lost write and a stale read. At 6fdabef7, it reported 1,742 wrong answers without the rule
`await-lease-expiry`, and 6 stale reads when the state directory was deleted between processes.

The late refusals fail the checker's progress rule, which was not changed:

- All but one were in the pool with the delay, where the busy client shed its operations while the machine was saturated. With the same seed on eight cores of its own,
  that pool had 11,538 saves, 24 faults and no violation.
- One put of the record layer with `NotLive`, of a live key, waited for its timeout and ended with an unknown outcome, 13 s after the last fault. That is the
  [result after a lost attempt](bugs/conditional-write-stalls-after-failover.md); the record does not show what lost this one.

The first two pools with retirements are not counted. The driver's `node retire` bypassed the partition and told the replicas, its probe key changed the snapshots' counts,
and it took the notice of an accepted loss for a failed recovery.

Not covered: power losses, the release build, separate machines, wrong clocks, retirements at different times, trimming, moves of replicas for slowness, `--share-connections`
(the load's callers do share their process's connections), S3 and Python.

## Repeated after the last fixes

At `44a9241c`, the 13 pools recorded 978,319 operations, 180,691 saved writes and 259 faults. The checker reported one tombstone that no write explained. The checker was wrong: a `restore` whose client was
killed had undone a put by deleting the key, as documented, and the checker knew unfinished restorations only as live versions. With that case added, by a model that had also written product code, the record passes.

Of the simulator's seeds 0 to 9,999, all but one passed. In seed 5403 a large put was still being delivered after 6 s, twice its timeout, while its writer reported progress. That restarts the timeout, which the
simulator's wait does not allow for. We did not find out why the delivery was slow, and left the wait unchanged.
