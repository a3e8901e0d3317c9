# Equal outputs on unequal workers

## Problem

Reruns compare bytes, so any host state that reaches an output gets an honest lab excluded. On ext4 the order of a directory depends
on a hash seed per file system. File times were those of the download, and modes followed the node's umask.

## Directory order in native tasks

Only the last option was built. The others were rejected by reasoning.

| Option | Outcome |
|---|---|
| Copy the mounts to tmpfs | Puts up to 16 GiB of cache in memory, and the order of tmpfs is no stable interface |
| One bind mount per file | Too many arguments for an environment. It leaves `/tmp` as it is |
| An overlay whose lowest layer sets the order | Needs a newer bubblewrap, and leaves `/tmp` as it is |
| `LD_PRELOAD` | Misses static programs, and calls inside the C library such as `glob` |
| Seccomp user notification | The first design. A signal can interrupt the wait with `EINTR`, which callers of `readdir` do not expect, so a listing could end early without an error |
| `ptrace` with a seccomp stop on `getdents64` only | Chosen. A tracing stop cannot be interrupted |

An index into a new sorted listing at each call would skip entries during `rm -r`, so each listing is a snapshot.

Seconds inside one task, in three alternating runs on 32 cores at a load average near 20. The traced node was a debug build and
the untraced one a release build, so the ratios overstate the cost.

| Task | Untraced | Traced |
|---|---|---|
| 500 runs of `/bin/true` | 0.58, 0.70, 0.53 | 0.71, 0.95, 0.94 |
| `find /usr/share`, 50,168 entries | 0.57 (cold), 0.11, 0.09 | 0.80, 0.78, 0.83 |
| `python3 -c 'import json, asyncio'` | 0.11, 0.07, 0.07 | 0.12, 0.10, 0.09 |

The AArch64 register numbers have never run. The cost of NaN canonicalization in WASI was not measured.

## Virtualenvs

`bin/python3` was a link to the submitter's interpreter. It dangled in the sandbox, so `PATH` went on to the worker's Python.
Adding `site-packages` to `PYTHONPATH` would keep the worker's packages as a fallback, and load extensions of another Python version.
The client instead rewrites the links and `pyvenv.cfg`. Rewriting on the worker would write through an untrusted archive's links.

## Broken workers

A node that fails at once always has a free slot, so three of 14 received most runs and failed most of a job. Not counting any failure
until every lab has tried would run a wrong program 59 times in a pool of 60 labs. Retries now wait for nodes that have succeeded, and at
most five failures of a task are free. The same job then completed all 100 tasks.

## Unreadable receipt shards

Reading one owner's shards concurrently only divides the delay: 16,384 shards at 64 a time still take 13 minutes. Stopping at the first
failure would let one shard hide all later receipts of that owner. Each owner therefore has its own background scan that tries every shard, and
only a scan that a caller waits for ends early.
