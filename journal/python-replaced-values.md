# A read that spans several opens gets one version, or fails

Testers in this entry are models.

## Problem

With one concurrent writer, 9 to 16% of pandas and pyarrow reads and 16 to 26% of DuckDB queries returned rows of no version. A trace showed why:

| Library | Calls for one Parquet file |
|---|---|
| pyarrow 27 | `open`, footer, `close`; then `open`, pages, `close` for each scan of the dataset |
| DuckDB 2.0.1 | `glob`, `open`, footer, `close` at each bind, also for a prepared statement; then one `open` per scanning thread |

Each `open` selected the current version. No argument says to which read an `open` belongs.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Keep a path's version for some seconds | A read after a write would be stale, and a slow scan would still mix |
| Refuse pages unless the last footer that was read has their version | A second thread's read of the new footer hides the first one's old footer. It covers only Parquet |
| Let `glob` return a path with a version | Exact, but it changes DuckDB's `filename` column |
| Serve the earlier version to later opens | A wrong guess about where a read ends would give stale data instead of an error |
| Find the scope of the read, and refuse another version within it | Chosen |

| Caller | Scope |
|---|---|
| pyarrow | A copy of the `FSSpecHandler`, which each function gets from `_ensure_filesystem`. A dataset keeps it, also through pickling |
| DuckDB | A statement: the `glob` calls of one thread from one instruction of one frame, until the scan starts. DuckDB's own threads are checked against every running statement, and against the latest one |
| fastparquet | The `ParquetFile` on the stack. Before that, 8 of 506 reads were wrong |
| `cat_ranges` | The call |
| zarr's shards | The asyncio context, from the read of the index on |

I first wanted each `glob` to start a new scope. A self-join or a `UNION` binds one path twice, so the second bind would have hidden the first one's footer.
I also expected a Python frame per statement, but `execute` is native, and a loop calls it from the same frame.

## Cost

- Under a writer that replaces the file every 10 ms, 37% of pandas and pyarrow reads and 71 to 76% of DuckDB queries fail (about 150 reads per case, debug build, busy machine). None is wrong.
- A pyarrow dataset fails once a file that it has opened is replaced, even with the same bytes.
- In a loop around one `execute`, a query that DuckDB answers from the footer alone looks like the first bind of the next query. After a replacement, that one fails once.
- A file system keeps one entry for each path that DuckDB has matched.

## Not covered

- Other libraries that reopen files, fastparquet's slices and directories of files, and fragments that a program builds on its own `PyFileSystem` with `make_fragment`.
- A DuckDB scan that continues on DuckDB's threads after `execute` has returned, has the file closed, and is overtaken by a later statement on that path.
