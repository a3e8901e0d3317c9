"""A library that opens a file several times for one read gets one version, or an error."""

import contextlib
import io
import itertools
import pickle
import threading
import types
from concurrent.futures import ThreadPoolExecutor

import duckdb
import fsspec
import numpy
import pandas
import pyarrow.dataset
import pyarrow.fs
import pyarrow.parquet
import pytest
import zarr
from fsspec.implementations.dirfs import DirFileSystem

import jesper
from jesper.filesystem import JesperFileSystem

OLD_ROWS = range(1000)
NEW_ROW_SETS = {"same_size": range(5000, 6000), "longer": range(5000, 8000)}
CHANGED_ERRORS = (jesper.JesperError, duckdb.Error)


def encode_parquet(rows):
    buffer, options = io.BytesIO(), {"compression": "none", "use_dictionary": False, "row_group_size": 500}
    pyarrow.parquet.write_table(pyarrow.table({"x": list(rows)}), buffer, **options)
    return buffer.getvalue()


def select_rows(rows):
    return [row for row in rows if row >= 500]


def connect(filesystem):
    connection = duckdb.connect(config={"threads": 4, "autoinstall_known_extensions": False})
    connection.register_filesystem(filesystem)
    return connection


def list_column(rows):
    return sorted(value for (value,) in rows)


def read_table(path, filesystem):
    return pyarrow.parquet.read_table(path, filesystem=filesystem, filters=[("x", ">=", 500)])["x"].to_pylist()


def create_readers(stack, root):
    """Each returns the values of at least 500 in `a.parquet`. The readers keep their state between calls."""
    filesystem, path = fsspec.filesystem("jesper", timeout=60), f"{root}/a.parquet"
    cache = fsspec.filesystem("simplecache", fs=filesystem)
    arrow_filesystem = pyarrow.fs.PyFileSystem(pyarrow.fs.FSSpecHandler(filesystem))
    connection, cached_connection = stack.enter_context(connect(filesystem)), stack.enter_context(connect(cache))
    query = f"select x from 'jesper://{path}' where x >= 500"
    return {
        "pandas": lambda: select_rows(pandas.read_parquet(f"jesper://{path}", storage_options={"timeout": 60})["x"]),
        "pandas_default": lambda: select_rows(pandas.read_parquet(f"jesper://{path}")["x"]),
        "pyarrow": lambda: read_table(path, filesystem),
        "pyarrow_directory": lambda: read_table(root, filesystem),
        "pyarrow_handler": lambda: read_table(path, arrow_filesystem),
        "pyarrow_subtree": lambda: read_table("a.parquet", pyarrow.fs.SubTreeFileSystem(root, arrow_filesystem)),
        "pyarrow_dirfs": lambda: read_table("a.parquet", DirFileSystem(root, filesystem)),
        "pyarrow_cache": lambda: read_table(path, cache),
        "duckdb_sql": lambda: list_column(connection.sql(query).fetchall()),
        "duckdb_execute": lambda: list_column(connection.execute(query).fetchall()),
        "duckdb_pattern": lambda: list_column(connection.execute(query.replace("a.parquet", "*.parquet")).fetchall()),
        "duckdb_union": lambda: list_column(connection.execute(f"{query} union {query} and x % 2 = 0").fetchall()),
        "duckdb_cache": lambda: list_column(
            cached_connection.execute(query.replace("jesper://", "simplecache://")).fetchall()
        ),
    }


@pytest.fixture
def readers(root):
    with contextlib.ExitStack() as stack:
        yield create_readers(stack, root)


@pytest.fixture
def open_hooks(monkeypatch):
    """Before each `open`, the first function of this list is removed and called."""
    hooks, original = [], JesperFileSystem.open

    def open_file(*arguments, **options):
        with contextlib.suppress(IndexError):
            hooks.pop(0)()
        return original(*arguments, **options)

    monkeypatch.setattr(JesperFileSystem, "open", open_file)
    return hooks


@pytest.mark.parametrize("new_rows", NEW_ROW_SETS.values(), ids=NEW_ROW_SETS)
@pytest.mark.parametrize(
    "name",
    ["pandas", "pandas_default", "pyarrow"]
    + [f"pyarrow_{name}" for name in ["directory", "handler", "subtree", "dirfs", "cache"]]
    + [f"duckdb_{name}" for name in ["sql", "execute", "pattern", "union", "cache"]],
)
def test_a_replacement_before_any_open_mixes_no_versions(client, root, readers, open_hooks, name, new_rows):
    path, read_rows = f"{root}/a.parquet", readers[name]
    for open_index in itertools.count(1):
        client.put(path, encode_parquet(OLD_ROWS))
        assert read_rows() == select_rows(OLD_ROWS)
        open_hooks[:] = [lambda: None] * open_index + [lambda: client.put(path, encode_parquet(new_rows))]
        try:
            assert read_rows() in [select_rows(OLD_ROWS), select_rows(new_rows)]
        except CHANGED_ERRORS as error:
            assert "has changed" in str(error)
        if open_hooks:
            break
        assert read_rows() == select_rows(new_rows)
    assert open_index > 1


@pytest.mark.parametrize("name", ["pyarrow_handler", "duckdb_execute"])
def test_a_read_in_another_thread_hides_no_replacement(client, root, open_hooks, name):
    """A complete read of the new version runs between the first read's footer and its scan."""
    path, new_rows, results = f"{root}/a.parquet", NEW_ROW_SETS["longer"], []
    client.put(path, encode_parquet(OLD_ROWS))
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(1) as executor:
        read_first, read_second = (create_readers(stack, root)[name] for _ in range(2))

        def replace_and_read():
            client.put(path, encode_parquet(new_rows))
            with contextlib.suppress(duckdb.Error):
                results.append(executor.submit(read_second).result())

        open_hooks[:] = [lambda: None, replace_and_read]
        with pytest.raises(CHANGED_ERRORS, match="has changed"):
            read_first()
    assert results in [[], [select_rows(new_rows)]]


@pytest.mark.parametrize("method", ["sql", "execute"])
def test_an_idle_thread_fails_no_later_query(client, root, method):
    path, thread_ids = f"{root}/a.parquet", set()

    def run_query(connection, columns):
        thread_ids.add(threading.get_ident())
        return getattr(connection, method)(f"select {columns} from 'jesper://{path}'").fetchall()

    with connect(fsspec.filesystem("jesper", timeout=60)) as connection, ThreadPoolExecutor(1) as executor:
        for rows in [OLD_ROWS, *NEW_ROW_SETS.values()]:
            client.put(path, encode_parquet(OLD_ROWS))
            assert executor.submit(run_query, connection, "count(*)").result() == [(len(OLD_ROWS),)]
            assert run_query(connection, "count(*)") == [(len(OLD_ROWS),)]
            client.put(path, encode_parquet(rows))
            assert list_column(run_query(connection, "x")) == list(rows)
    assert len(thread_ids) == 2


def test_a_dataset_stays_on_its_version(client, root):
    path, filesystem = f"{root}/a.parquet", fsspec.filesystem("jesper", timeout=60)
    client.put(path, encode_parquet(OLD_ROWS))
    dataset = pyarrow.dataset.dataset(path, filesystem=filesystem)
    assert dataset.to_table()["x"].to_pylist() == list(OLD_ROWS)
    client.put(path, encode_parquet(NEW_ROW_SETS["longer"]))
    assert read_table(path, dataset.filesystem) == list(NEW_ROW_SETS["longer"])
    for old_dataset in [dataset, pickle.loads(pickle.dumps(dataset))]:
        with pytest.raises(jesper.JesperError, match="has changed"):
            old_dataset.to_table()


def test_a_file_of_fastparquet_stays_on_its_version(client, root):
    """The function has the frame of a method of `fastparquet.ParquetFile`, which the tests do not install."""

    def read_file(self):
        with self.open(self.path, "rb") as file:
            return file.read()

    method = types.FunctionType(read_file.__code__, {"__name__": "fastparquet.api"})
    attributes = {"open": fsspec.filesystem("jesper", timeout=60).open, "path": f"{root}/a"}
    parquet_file = types.SimpleNamespace(**attributes)
    client.put(f"{root}/a", b"old")
    assert method(parquet_file) == b"old"
    client.put(f"{root}/a", b"new")
    with pytest.raises(jesper.JesperError, match="has changed"):
        method(parquet_file)
    assert method(types.SimpleNamespace(**attributes)) == b"new"


@pytest.fixture(params=["jesper", "simplecache"])
def range_filesystem(request):
    filesystem = fsspec.filesystem("jesper", timeout=60, skip_instance_cache=True)
    return filesystem if request.param == "jesper" else fsspec.filesystem("simplecache", fs=filesystem)


def call_after_first_range(monkeypatch, filesystem, function):
    functions, original = [function], type(filesystem)._cat_file

    async def read_range(self, path, start=None, end=None, **options):
        value = await original(self, path, start, end, **options)
        if functions and start is not None:
            functions.pop()()
        return value

    monkeypatch.setattr(type(filesystem), "_cat_file", read_range)


def test_cat_ranges_mixes_no_versions(client, root, range_filesystem, monkeypatch):
    path = f"{root}/a"
    client.put(path, b"11")
    call_after_first_range(monkeypatch, range_filesystem, lambda: client.put(path, b"22"))
    with pytest.raises(jesper.JesperError, match="has changed"):
        range_filesystem.cat_ranges([path] * 2, [0, 1], [1, 2], batch_size=1, on_error="raise")
    assert range_filesystem.cat_ranges([path] * 2, [0, 1], [1, 2]) == [b"2", b"2"]


@pytest.mark.parametrize("is_deleted", [False, True])
@pytest.mark.parametrize("prefix", ["", "simplecache::"])
def test_the_chunks_of_a_zarr_shard_have_the_version_of_its_index(client, root, monkeypatch, prefix, is_deleted):
    """A shard omits the chunks that contain only fill values, so the new shard has other offsets."""
    values = {"a": numpy.array([0, 0, 1, 2, 3, 4]), "b": numpy.array([5, 6, 7, 8, 9, 10])}
    for name, data in values.items():
        options = {"chunks": (2,), "shards": (6,), "compressors": None, "storage_options": {"timeout": 60}}
        zarr.create_array(f"jesper://{root}/{name}", data=data, **options)
    options = {"jesper": {"timeout": 60}} if prefix else {"timeout": 60}
    array = zarr.open_array(f"{prefix}jesper://{root}/a", mode="r", storage_options=options)
    new_shard, path = client.get(f"{root}/b/c/0").value, f"{root}/a/c/0"
    call_after_first_range(
        monkeypatch, array.store.fs, lambda: client.delete(path) if is_deleted else client.put(path, new_shard)
    )
    with pytest.raises(jesper.JesperError, match="has changed"):
        array[2:6]
    assert list(array[2:6]) == ([0] * 4 if is_deleted else [7, 8, 9, 10])
