"""A Parquet file is replaced between two opens of one read, which must return the rows of one version or fail.

`--control` replaces it only between reads. python/tests/test_replaced_values.py has more libraries and interleavings.
"""

import io
import itertools
from unittest import mock

import duckdb
import fsspec
import jesper
import pandas
import pyarrow.parquet
from jesper.filesystem import JesperFileSystem

from regressions.harness.pool import Pool

ADDRESS = "lab-00:raw/table.parquet"
OLD_ROWS, NEW_ROW_SETS = range(1000), [range(5000, 6000), range(5000, 8000)]


def encode_parquet(rows):
    buffer, options = io.BytesIO(), {"compression": "none", "use_dictionary": False, "row_group_size": 500}
    pyarrow.parquet.write_table(pyarrow.table({"x": list(rows)}), buffer, **options)
    return buffer.getvalue()


def read_during_replacement(client, read_column, new_rows, open_index):
    """Returns the values, or None after a refusal, and whether the read has reached the open `open_index`."""
    open_indexes, original = itertools.count(), JesperFileSystem.open

    def open_file(*arguments, **options):
        if next(open_indexes) == open_index:
            client.put(ADDRESS, encode_parquet(new_rows))
        return original(*arguments, **options)

    with mock.patch.object(JesperFileSystem, "open", open_file):
        try:
            values = read_column()
        except (jesper.JesperError, duckdb.Error, OSError):
            values = None
    return values, next(open_indexes) > open_index


def check_reads(create_readers, is_control):
    with Pool(timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        options = {"config": str(pool.get_config()), "timeout": 60}
        client = jesper.Client(**options)
        for (read_column, min_value), new_rows in itertools.product(create_readers(options), NEW_ROW_SETS):
            old_values = [row for row in OLD_ROWS if row >= min_value]
            for open_index in [] if is_control else itertools.count(1):
                client.put(ADDRESS, encode_parquet(OLD_ROWS))
                assert read_column() == old_values
                values, is_replaced = read_during_replacement(client, read_column, new_rows, open_index)
                assert values in [None, old_values, list(new_rows)], f"{len(values)} rows, starting at {values[:1]}"
                if not is_replaced:
                    break
            client.put(ADDRESS, encode_parquet(new_rows))
            assert read_column() == list(new_rows)


def test_pandas_mixes_replaced_parquet(is_control):
    def create_readers(options):
        table_options = {"filesystem": fsspec.filesystem("jesper", **options), "filters": [("x", ">=", 500)]}
        yield lambda: pandas.read_parquet(f"jesper://{ADDRESS}", storage_options=options)["x"].tolist(), 0
        yield lambda: pyarrow.parquet.read_table(ADDRESS, **table_options)["x"].to_pylist(), 500

    check_reads(create_readers, is_control)


def test_duckdb_mixes_replaced_parquet(is_control):
    def create_readers(options):
        connection, query = duckdb.connect(), f"select x from 'jesper://{ADDRESS}' where x >= 500"
        connection.register_filesystem(fsspec.filesystem("jesper", **options))
        yield lambda: [value for (value,) in connection.sql(query).fetchall()], 500

    check_reads(create_readers, is_control)
