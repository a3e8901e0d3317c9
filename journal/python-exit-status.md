# A Python process that loses a file does not exit with 0

## Problem

An unclosed file [is not saved](python-unclosed-files.md), and only standard error said so. A scheduler saw success. A forked `multiprocessing` worker printed nothing.

## Options

| Option | Verdict |
|---|---|
| Save at exit | Release 0.4 did that, and saved incomplete files |
| `os._exit(1)` in the exit reporter | Not built. It cannot see the status, so it would replace a status such as 3, and skip the remaining finalizers |
| glibc's `on_exit`, which calls `exit(1)` only for status 0 | Chosen |
| `multiprocessing.util.Finalize` for workers | Not built. It cannot see the status either, and misses a plain `os.fork` |
| A wrapper of `os._exit`, installed when the first file is opened for writing | Chosen |

The status also changes for a transaction that never ends, a `close` that fails in a finalizer or exit handler, and `sys.exit(0)` inside the `with` block.
It does not change after `discard`, a failed DuckDB `COPY`, an exception in the file's own `with` block, or an unmodified `r+` file.

I first also failed a forked child that writes its parent's file. That failed a child which had handled the exception, and a child cannot tell its own buffered text from its parent's. It only prints the line.

## Cost

- A program that drops a file exits with 1, even if it saves that key later.
- The package needs glibc.
- `multiprocessing.Pool` and `ProcessPoolExecutor` ignore the status of a worker, so their parent can still exit with 0.
