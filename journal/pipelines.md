# Jobs that save files and wait for each other

## Problem

A task's only result was its standard output. A trial of a split, map and reduce with pandas took seven commands and 21 s, against 5 s
locally, and both intermediate results passed through the client. One more input reran all 200 tasks.

## Who writes the files, and when

A worker cannot write into the requester's lab, so it returns one tar archive. Digests, reruns and the receipt then need no change.

| Option | Outcome |
|---|---|
| Files, then the receipt | Each byte is written once. But two schedulers can accept different outputs under `--verify none`, and the loser's files can be the latest versions. A repair by the loser fails if it crashes. Not built |
| **Archive, receipt, files, then purge the archive** | Each byte is written twice. Every scheduler unpacks the same accepted bytes, and the next one finishes from the archive |

With 800 tasks of random output, and seven kills or 8 s pauses of the scheduler, all 2,400 files belonged to one run each, no archive was left, and a recount found one receipt per task.

An accepted task cannot run twice. So a user who edits a program, runs it and reverts the edit would find the edited program's files under the
prefix. A resubmission therefore restores the job's own versions. A job never deletes a record: removing the files of "an earlier job with this name" would
let two `--wrap` jobs, which share a default name, delete each other's files.

## The id of a job that waits

An id covers the input versions and the array, and neither is known before the predecessors end.

| Option | Outcome |
|---|---|
| A placeholder that starts the real job and redirects to it | The id equals that of a direct submission. But a cancellation races with the start, two schedulers can start two jobs, and every command needs the redirection. Not built |
| **One id over the selection and the predecessors' ids**, with the pins in a write-once record | Every command works unchanged. Without `--array`, the array is the lowest tier's limit, so workers still check a bound |

That id would hide a later change of an input. So a submission whose predecessors have completed pins the inputs itself, and reuses the waiting job only if its pins are equal.

The scheduler holds every data key, and any key with `jobs` can write a specification. It therefore checks the specification's author against each input and the output prefix.

## Time

`benchmarks/pipeline.py`, 8 cores of a loaded machine, with a cached environment:

| Change | Pool / local |
|---|---|
| `--output-prefix` and `--after` (debug build) | 2.1 to 3.4 |
| And valid bytecode (release build) | 1.5 to 1.8 |

The first guess was the tracer, which stops a task at every `stat`. But `python3 -v` in a task showed 356 stale caches: the archive of a directory gives each
source one fixed time, so every task compiled pandas, in 1.6 to 1.9 s. The two rows differ in their build too, so they do not isolate the gain.

| Option | Outcome |
|---|---|
| Keep the sources' times in the archive | Changes the id of every earlier job with such an environment |
| Workers correct every cache | Runs old code after an edit that keeps the file's size |
| **The submitter confirms that the caches are current**, outside the id | Workers then correct the recorded times |

## Disk space

An unprivileged node has no quota for a directory, so it polls `--scratch`. `fallocate` would outrun the poll. Denying it in the common filter was
wrong: that returns `ENOSYS`, and glibc falls back to writing only after `EOPNOTSUPP`. It has its own filter, only for tasks with a scratch directory.

## Snakemake

Its remote executors start Snakemake again on the worker, with a storage plugin. A task has no network, so the plugin runs a rule's shell command and moves
the files itself. `run` and `script` rules stay local.

## Snapshot addresses and `du`

A `snapshot` field in `Address` would have let each writer ignore it silently, so `ReadAddress` is a separate type. boto3 refuses `@` in a bucket name, hence the dotted form.
`du` sums the chunks per upload first, because a chunk's key has only a hash of its value's key. It reads histories only for rows per directory.

## Not built

`job logs --follow`, `--each` over directories, a check of a snapshot's root in an address, and copies that share chunks. Fingerprint records of
`--skip-existing` stay after `job delete`, at about 1.5 kB each. The Python wheel compiles all of `jesper-jobs`, including the WASI runtime that it never calls.
