# The Python package

Through boto3 and the gateway, one Python process reached 298 puts and 522 gets a second, without versions or proofs. The package
wraps the Rust client instead. All figures are from `benchmarks/python_client.py` on a shared 32-core machine whose load average was
39 to 107. CPU times are therefore more reliable than rates.

## One operation type for both clients

Each native call returns an unstarted operation. The blocking client waits for it in 50 ms steps, for signals. The asyncio client gives
it to a queue per event loop, which one socket wakes for all calls that have finished. Runtime threads never take the GIL, so they cannot
deadlock with a fork or with the interpreter's exit. `pyo3-async-runtimes` was not tried: a child needs a new runtime, and taking the GIL
for each result was the cost to avoid.

Iterators are classes, because a generator ends after Ctrl-C or a cancellation, and its listing would look complete. For the same reason
the awaiting coroutine, and not the task, takes a batch out of the stream.

## Fork

| Hazard | Measure |
|---|---|
| The child copies `rand`'s thread-local generator, and would repeat AES-GCM nonces and request ids | The client runs only on runtime threads, which a child does not inherit |
| Dropping an inherited socket deregisters it from the parent's epoll instance | A child leaks what it inherited |
| The child inherits a locked watermark file, which blocks every process of that config until it exits | All runtime threads pause between tasks before a fork |
| `parking_lot`'s global table lists the parent's parked threads | The same pause, on the standard library's condition variable |

Without the pause, `test_fork_under_load_inherits_no_watermark_lock` failed within 2 s. The other three come from reading the code.
The first version compared process ids, which the kernel can give to a descendant again; it now counts forks.

## Speed

| Change | Before | After |
|---|---|---|
| `get_many` of 50,000 random keys in a snapshot: concurrent reads share a block, and the batch starts in key order. The two were not timed separately. | Interrupted after about 100 s | 3.2 s |
| `glob` of 10 among 50,000 keys: list only the literal prefix | 0.89 s | 0.008 s |
| jemalloc: CPU time of 100,000 `get_many` items | 12.0, 11.3, 10.2 s | 9.3, 9.8, 11.5 s |
| The same for asyncio puts | 12.9, 17.0, 11.1 s | 8.2, 9.4, 9.9 s |
| The same for `put_many` | 6.4, 7.4, 5.6 s | 6.5, 6.5, 6.4 s |

libc had 29% of the runtime threads' samples, so jemalloc was expected to help every call. Only the asyncio gain is beyond the noise.
The later build also looks up author names. With glibc, asyncio reached 15,000, 23,900 and 13,900 puts a second in those alternating runs,
against 21,100, 28,200 and 32,000. Its worst run, at a load average of 87 and partly under `perf`, had 6,500 for `put_many`, 6,400 for
`get_many` and 6,900 for asyncio, while the Rust client had 12,400 puts and 12,200 gets.

## Errors

fsspec's `isdir` and `walk` treat any `OSError` as absence, and its `isfile` any exception. So only `NotFoundError` is an `OSError`, and
`isfile` is overridden. A batch raises its first failure by default, because an ignored list of results would hide a lost write.

Wheels use the release profile, whose `panic = "abort"` compiles out the simulator's switches. The price is that a panic ends the interpreter.
