# Sandboxes

## Problem

A node runs programs of labs that it does not trust, beside its keys and other labs' data. It is unprivileged and may have no
control group of its own. Time, memory and output must be limited anyway.

## WASI

| Option | Outcome |
|---|---|
| A small in-memory implementation of the WASI calls | Not built. It would avoid the component model's build time, but path resolution is where sandboxes fail |
| `wasmtime-wasi`, preview 1 only, default features off | Chosen. It and wasmtime took 2 min 46 s to build with 8 jobs on a loaded machine |

The engine is created by the first task. In a 60-lab pool, an idle node was resident in 20 to 24 MB, of which 3.5 to 6.6 MB were anonymous.

Assumptions that do not hold, found by reading the library. The first version made the first of them:

- **"Fuel bounds time."** Host calls use no fuel. A loop that writes 60 MB to standard error spends a few units per iteration, so it would
  run far past `--time` before it yields. A call hook now checks the deadline at each host call.
- **"The library's memory pipe limits output."** It reports a closed stream once it is exactly full, which does not separate an output
  at the limit from a truncated one. Our own stream traps on the first excess byte.
- **"Read-only mounts are harmless."** The resource table allows a million entries by default, and each open file is a descriptor of the
  node. It is now 64.

### Compilation

The first version compiled in the node, one module at a time, with a 64 MiB cap on modules. The cap bounds nothing: a function with
`n` variables that are live in `n` nested loops costs the compiler at least `n^2`. With `n` = 2,000 (34 KB) it runs for more than 5 s,
and with 8,000 (136 KB) it passes 512 MiB within a second.

| Option | Outcome |
|---|---|
| Limits on function size and nesting | Not built. They would need a model of every compiler pass |
| A single-pass compiler (Winch) | Not built. Every task would run slower |
| Run the whole task in a child process | Not built. A process per task, where the compiler needs one per module and node |
| Compile in a child process of the same binary, which returns the machine code | Chosen |

The child sets `RLIMIT_DATA` and executes itself again, because mimalloc maps a large arena before `main` and the limit applies
only to later mappings. The node kills it at the timeout, and `RLIMIT_CPU` ends it if the node dies first. Compilation has a budget
of its own and does not use up the run's: otherwise a task would fail on a cold worker and pass on a warm one. With both modules
above submitted to a 14-node pool, no node's peak memory exceeded 33 MB.

## Native

| Option for `--mem` | Outcome |
|---|---|
| Control groups | Needs delegation, which a plain user or a container often lacks |
| `RLIMIT_AS` | Counts address space that runtimes reserve and never touch |
| `RLIMIT_DATA` alone | Per process, so a task multiplies it by forking |
| `RLIMIT_DATA`, a 100 ms poll of the process tree's proportional set size, and sized tmpfs mounts | Chosen |

That still missed `memfd_create` and System V segments, which belong to no process. Namespaces also leave the session keyring and some socket
families reachable. A seccomp filter denies them with `ENOSYS`; numpy and `multiprocessing` run under it.

Limits are set by `prlimit` inside the sandbox. Set outside, `RLIMIT_NPROC` would count all processes of the node's user. The job's variables
are applied after `prlimit`, because `LD_PRELOAD` would otherwise run the job's code before its limits.

`PYTHONHASHSEED` and `OMP_NUM_THREADS` are fixed. Otherwise a script that iterates over a set of strings differs between labs and fails its reruns.
