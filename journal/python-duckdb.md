# DuckDB's threads share a file position

Testers and reviewers in this entry are models.

## Problem

A tester got wrong sums without an error from DuckDB 2.0.1: in 31 to 34 of 60 queries over Parquet files with several row groups, even with
`threads=1`. Version 1.5.6 was right, and fsspec's `file://` was also wrong (5 of 20 wrong, 9 errors), so the defect is upstream.
A trace confirmed the cause: several threads call `seek` on one file, and only then does each call `read`.

## Options

| Option | Result |
|---|---|
| Each read starts at its thread's pending seek, for every caller | 40 of 40 right in the tester's prototype. But "A seeks, B seeks, A reads" is also what threads do that take turns, and they expect B's offset. No rule over the calls alone serves both |
| Hold a lock from `seek` until the next `read` | A thread that only seeks, or that passes the file on, blocks the others |
| The first option, whenever `duckdb` is imported | Changes the files of unrelated code |
| The first option, only for the files that DuckDB opens | Chosen. `open` looks for an exported `duckdb::` function on the native stack, if that module is loaded |

The risk is a build of DuckDB that exports no symbols. `test_duckdb.py` would show that for the pinned version: with the detection disabled,
all four Parquet sums and the five fixed interleavings fail. Sums over 94 to 151 MB of Parquet, CSV and JSON with eight threads were right.

## Found by using it

| Observation | Change |
|---|---|
| A failed `COPY` closes its file from `AbortWrite`, which saved the incomplete file until DuckDB removed it | That `close` saves nothing |
| A partitioned `COPY` lists the directory that it has just created, and failed | For DuckDB, a directory that is proved absent is empty |
| `EXPORT DATABASE` never closes `schema.sql` and `load.sql` | None. They are not saved, and standard error names them |

## Review

A model that did not write this reviewed it, and changed two things.

**DuckDB is recognized by its library, not by its symbols.** A build that exports none would have returned wrong sums again. The loader knows the file that holds
each address on the stack. Only `AbortWrite` still needs a symbol; without it, a failed `COPY` saves a file that DuckDB then removes.

**A value that was replaced during a query was truncated silently.** While another thread alternated values of 1,000 and 3,000 rows, 39 of 120 queries returned the first
1,000 rows of the longer one, and 48 failed. DuckDB calls `open(path)` and then `size(path)`, which saw another version. A cache with `compression` had the
same effect at every read. For DuckDB, `size` now returns the size of its open file, and raises if it has two of different sizes open at that path.
