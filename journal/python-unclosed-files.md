# Only `close` saves a Python file

Testers and reviewers in this entry are models.

## Problem

Release 0.4 saved an unclosed text file if an "ordinary statement" dropped it, or if the process exited with status 0, so that
`json.dump(value, filesystem.open(path, "w"))` worked. To tell that from a drop by an exception, it inspected the native stack for the
deallocators of exceptions and tracebacks, attached hooks to wrappers, cleared stored frames at exit, and committed from glibc's `on_exit`.
Three expected failures remained: a temporary pyarrow stream in an expression that raises, a traceback about 45 calls deep on Python 3.12,
and a commit at exit that replaced another process's later put for a user who cannot read versions.

## Options

| Option | Result |
|---|---|
| Refine the guess again | Each earlier refinement exposed another case. No finalizer can observe whether a file is complete |
| No finalizer saves | Chosen. An earlier attempt was undone only because the `json.dump` line then saves nothing. That is now the contract |
| No finalizer of a *library* saves, but the program's own `__del__` does | Needs a list of packages, and an unknown library counts as the program |

A finalizer can still save a file that it has opened itself: the writer compares the finalizers on the stack with those at `open`.

## Recognizing a finalizer

The remaining question, whether a finalizer makes this call, has an answer that can be observed.

| Signal | Needed for |
|---|---|
| `_dealloc_warn`, which `io` calls before `close` | Text and buffered wrappers, independently of the unwinder |
| A frame of `__del__` or `weakref.finalize` | `ParquetWriter`, `ZipFileSystem`, finalizers at exit |
| The `tp_dealloc` or `tp_finalize` of any class on the native stack | pyarrow's streams, generators. Listing only `NativeFile` would miss a `CSVWriter` that holds the last reference to a stream |
| The cycle collector's phase | I first deleted this as redundant. On 3.13, a generator in a cycle then saved its file, presumably because `_PyGen_Finalize` ends in a tail call |

I did not treat every C++ destructor as a finalizer. As far as I know, Arrow's schedulers run completion callbacks from destructors,
so a finished dataset could have stayed unsaved.

## The message

It goes to standard error, not through `warnings`: many programs ignore all warnings, and Python showed two lost files as one line.
`weakref.finalize` would report at exit before an earlier `atexit` handler has closed the file, so an argument of `atexit`, which
is released after the last handler, reports instead. A second wrong guess: on 3.13 a child of `multiprocessing` releases that argument
at its start, which disabled `close` for inherited files. Each process now has its own reporter.

## Cost

- An unclosed file is lost, with a message. So is an archive that `zip://` writes without `fs.close()`, as in `to_csv("zip://a.csv::jesper://...")`.
- The end of a transaction no longer closes open files.
- The two stack walks do not show in the client's CPU time for a 1 KiB file: 2.56, 2.66 and 2.81 ms before; 2.66, 2.77 and 2.67 ms after
  ([all timings](python-caches.md#timings)).

Of the 105 tests in `test_dropped_files.py`, 93 fail on the old code, many only because its message lacks the key.

## Review

A model that did not write this reviewed it, with about 60 successful and failing writes of pandas, pyarrow, numpy, zarr, xarray, gzip and zipfile. No `close` of the program was taken for a finalizer's.
`scipy.io.netcdf_file` calls `close` when its `with` block raises, which saves the incomplete file. That is a `close`, so the manual names it, and no rule was added.
