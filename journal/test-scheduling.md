# Running all tests in 20 minutes, without intermittent failures

## The problem

`.ci/run` took 40 minutes on 32 cores. Lint and seven suites ran in series, the regression tests had 11 workers, and the Python and S3 suites one each.
Three of nine runs failed, each in one intermittent test. A model reviewed the tests at fc792cd: 132 random regression tests took 23 s of wall time and 5 s of CPU time
on average, no pool had a seed, 45 of 52 `xfail` markers were not strict, and all of them accepted a broken set-up.

## Where the CPU time goes

Measured with the test build on 32 cores that other builds kept at load averages of 60 to 380. The wall times are therefore too high.

| Work | CPU seconds | Wall seconds |
|---|---|---|
| The workspace's crates and tests, without dependencies | 1,640 | |
| Release 0.1.0 with its dependencies | 2,440 | |
| The models | 1,070 | |
| 453 regression tests | 4,950 | 16,400 in total |
| `test_large_drain_slows_down`, the longest of them | 980 | 980 |
| The Rust tests of the command line | 430, without detached nodes | 960 in total |
| Python with four workers; S3 with two; promises with three | | 341; 91; 224 |

So the real-time tests need about a third of a core each, and builds and checks without a clock need more CPU time than all of them.

## Options

| Option | Result |
|---|---|
| More workers only | The serial builds and suites remain |
| One runner that starts every test itself | It loses the closing lines of pytest and cargo, and the session pools of two suites |
| A reservation for every task | Builds would leave reserved cores unused in their serial phases, and real-time tests would leave 60% of theirs |
| Reservations for real-time tests, and low priority for everything else | **Chosen.** The budget is a directory of lock files, so it needs no server, and a killed test frees its cores |

- A test reserves 2.5 times its mean CPU use, and at least half a core. One core stays free, so two cores run one busy test or two idle ones.
- Idle priority for all background work was a wrong guess. The serial chain of old releases and the single-threaded models would share their CPU time with the simulator's 32 threads, so they get `nice 19`, which has five times the weight.
- Release 0.1.0 selects other features of `syn` and `hashbrown` than the later ones, so the WebAssembly runtime is compiled twice. Compiling it and `syn` without optimization gained nothing: 1,750 CPU seconds for release 0.3.0, against 1,730 for 0.4.1 with it.
- xdist gives each worker two consecutive tests at the start, so a sorted list would put the two longest on one worker. The plugin pairs each long test with a short one.
- A command that a script starts with `&` ignores SIGINT, and passes that on to the programs whose interruption the tests check.
- mypy's result depends on the installed packages, so lint has its own environment.

## Seeds

`--seed` alone does not fix the placement: the pool id covers the nodes' addresses, which were random. The address now derives from the seed too.
Two runs of one test would then be the same pool on the same ports, so a run reserves its address with a listening socket, and a concurrent one takes the seed's next address.
A placement that prevents a trigger would do so in every attempt, so each attempt has its own seed. The sequence is still the same in every run.

## Failures under load

One run of all suites except the simulator, the upgrade and the Rust tests outside the command line, at load averages up to 380:

| Test | Cause | Change |
|---|---|---|
| `test_verification_deadlocks_on_credit` | 23,016 of 24,000 tasks within its 130 s | Reserves 8 cores |
| `test_snapshot_two_states_of_one_shard` | Six commands poll one watermark lock, which is held during an fsync. One waited for 10 s | Reserves 6 cores. The lock is still not fair |
| `test_slow_s3_reader_is_disconnected` | Its bug raised an exception, which `xfail` no longer accepts | It asserts |
| `test_interrupted_gc_above_quota_leaves_unreadable_version` | Its burst raced the quota. In ten further runs, five missed all five attempts | A miss ends the attempt at once, and the test has 120 attempts and 4 cores. Ten runs then passed, after 60 misses in total |

No sleep caused a failure, and no other test missed its trigger.

- Three ways to remove that race failed. With stopped replicas the burst missed in 7 of 10 runs, with a client per put as well in half of the attempts, and with three hung disks all five attempts missed in 9 of 12 runs.
  The writer refuses its queue when no quorum answers for half a second, so the burst still has a deadline. Two simulator scenarios cover the rule without timing.
- The first test with a pause point failed in 2 of 3 runs, because the stopped command held the watermark lock that the test's own `ls` needed.
