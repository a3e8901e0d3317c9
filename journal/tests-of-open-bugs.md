# Tests of open bugs

## Problem

Models that tested 0.5.0 left 164 scripts, each of which shows one bug. Every open bug needs an expected failure, and one intermittent failure in CI blocks all other work.
Many of the scripts for size, full disks and overload write a million versions, measure a latency, or need a race. On a busy machine their set-up steps fail, which `xfail` does not excuse.

## Options

| Option | Result |
|---|---|
| Run all in CI, and let `xfail` accept any exception | A test whose set-up had broken would look like its bug for ever |
| Run all in CI with the existing rule | 22 of the lighter ones alone took 44 minutes of test time. A set-up step that needs a placement or a deadline would fail CI now and then |
| Rewrite each for the simulator first | Right for the timing bugs, and part of each fix. The simulator has no memory limits, file systems or proxies |
| **Deterministic ones in CI, and the others behind `--quiet-machine`** | Chosen. Two scripts became deterministic by holding a job back with a stopped worker instead of a `sleep` |

The cost is that CI does not notice if one of the skipped tests stops showing its bug. Each fix of such a bug must bring a deterministic test.
