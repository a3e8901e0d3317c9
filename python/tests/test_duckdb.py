"""DuckDB's threads share one file, and get right results. The files of other callers keep one position."""

import gzip
import io
from concurrent.futures import ThreadPoolExecutor

import duckdb
import fsspec
import pytest

from jesper._duckdb import ThreadPositionReader
from jesper.filesystem import JesperFileSystem

VALUE = b"".join(b"%04d\n" % index for index in range(10_000))
AGGREGATES = "count(*), sum(x), sum(y)"


@pytest.fixture
def filesystem():
    return fsspec.filesystem("jesper", timeout=60)


@pytest.fixture
def call_in_thread():
    """Runs a call to its end on the thread with the given index, so that a test chooses the interleaving."""
    with ThreadPoolExecutor(1) as first_thread, ThreadPoolExecutor(1) as second_thread:
        yield lambda index, call, *arguments: [first_thread, second_thread][index].submit(call, *arguments).result()


def connect(filesystem, thread_count=4):
    connection = duckdb.connect(config={"threads": thread_count, "autoinstall_known_extensions": False})
    connection.register_filesystem(filesystem)
    return connection


def read_into_buffer(file):
    buffer = bytearray(5)
    return bytes(buffer[: file.readinto(buffer)])


LINE_READS = [
    lambda file: file.read(5),
    lambda file: file.read1(5),
    lambda file: file.readline(),
    next,
    read_into_buffer,
]


@pytest.mark.parametrize("has_symbols", [True, False])
@pytest.mark.parametrize("read_line", LINE_READS)
def test_interleaved_threads_read_at_their_own_offsets(
    client, root, call_in_thread, monkeypatch, read_line, has_symbols
):
    """The file is a second one that is opened within DuckDB's own call of `open`."""
    if not has_symbols:
        monkeypatch.setattr("jesper._duckdb._find_cached_symbol_name", lambda address: None)
    files = []

    class RecordingFileSystem(JesperFileSystem):
        def open(self, *arguments, **options):
            files.append(super().open(*arguments, **options))
            return super().open(*arguments, **options)

    client.put(f"{root}/a", VALUE)
    with connect(RecordingFileSystem(timeout=60)) as connection:
        assert connection.sql(f"select content from read_blob('jesper://{root}/a')").fetchall() == [(VALUE,)]
    file = files[0]
    for first_reader in [0, 1]:
        call_in_thread(0, file.seek, 10)
        call_in_thread(1, file.seek, 45_000)
        assert [call_in_thread(index, file.tell) for index in [0, 1]] == [10, 45_000]
        lines = {index: call_in_thread(index, read_line, file) for index in [first_reader, 1 - first_reader]}
        assert lines == {0: b"0002\n", 1: b"9000\n"}


@pytest.mark.parametrize("read_line", LINE_READS)
def test_threads_that_take_turns_continue_in_a_file_of_duckdb(call_in_thread, read_line):
    file = ThreadPositionReader(io.BytesIO(VALUE))
    call_in_thread(0, file.seek, 10)
    assert [call_in_thread(index, read_line, file) for index in [1, 0, 1]] == [b"0002\n", b"0003\n", b"0004\n"]


@pytest.mark.parametrize("read_line", LINE_READS)
@pytest.mark.parametrize("prefix", ["", "simplecache::"])
def test_the_file_of_another_caller_has_one_position(client, root, call_in_thread, read_line, prefix):
    client.put(f"{root}/a", VALUE)
    with fsspec.open(f"{prefix}jesper://{root}/a", jesper={"timeout": 60}) as file:
        call_in_thread(0, file.seek, 10)
        assert [call_in_thread(index, read_line, file) for index in [1, 0]] == [b"0002\n", b"0003\n"]
        call_in_thread(0, file.seek, 10)
        call_in_thread(1, file.seek, 45_000)
        assert call_in_thread(0, file.tell) == 45_000
        assert [call_in_thread(index, read_line, file) for index in [0, 1]] == [b"9000\n", b"9001\n"]


@pytest.mark.parametrize("thread_count", [1, 4])
@pytest.mark.parametrize(
    ("protocol", "extension"),
    [("jesper", "parquet"), ("simplecache", "parquet"), ("jesper", "csv"), ("jesper", "json")],
)
def test_sums_are_right(filesystem, root, thread_count, protocol, extension):
    if protocol != "jesper":
        filesystem = fsspec.filesystem(protocol, fs=filesystem)
    with connect(filesystem, thread_count) as connection:
        connection.sql(
            "create table source as "
            "select i, (hash(i) >> 2)::bigint x, (hash(-1 - i) >> 2)::bigint y from range(65536) t(i)"
        )
        expected = connection.sql(f"select {AGGREGATES} from source").fetchall()
        options = "(compression uncompressed, row_group_size 2048)" if extension == "parquet" else ""
        for index in range(4):
            url = f"{protocol}://{root}/{index}.{extension}"
            connection.sql(f"copy (select x, y from source where i % 4 = {index}) to '{url}' {options}")
    for _ in range(10 if extension == "parquet" else 1):
        with connect(filesystem, thread_count) as connection:
            assert (
                connection.sql(f"select {AGGREGATES} from '{protocol}://{root}/*.{extension}'").fetchall() == expected
            )


@pytest.mark.parametrize("new_value", [VALUE[:10], VALUE * 2], ids=["shorter", "longer"])
def test_a_value_that_is_replaced_after_open_is_read_whole(client, root, new_value):
    class ReplacingFileSystem(JesperFileSystem):
        def open(self, *arguments, **options):
            client.put(f"{root}/a", VALUE)
            file = super().open(*arguments, **options)
            client.put(f"{root}/a", new_value)
            return file

    client.put(f"{root}/a", VALUE)
    filesystem = ReplacingFileSystem(timeout=60)
    with connect(filesystem) as connection:
        assert connection.sql(f"select content from read_blob('jesper://{root}/a')").fetchall() == [(VALUE,)]
    assert filesystem.size(f"{root}/a") == len(new_value)


def test_open_versions_of_different_sizes_are_refused(client, root):
    files = []

    class ReopeningFileSystem(JesperFileSystem):
        def open(self, *arguments, **options):
            files.append(super().open(*arguments, **options))
            if files[-1].size == len(VALUE):
                client.put(f"{root}/a", VALUE * 2)
            return super().open(*arguments, **options)

    client.put(f"{root}/a", VALUE)
    query = f"select content from read_blob('jesper://{root}/a')"
    with connect(ReopeningFileSystem(timeout=60)) as connection:
        with pytest.raises(duckdb.Error, match="changed while DuckDB"):
            connection.sql(query).fetchall()
        files.pop(0).close()
        assert connection.sql(query).fetchall() == [(VALUE * 2,)]


def test_a_value_that_a_cache_decompresses_is_read_whole(filesystem, client, root):
    client.put(f"{root}/a", gzip.compress(VALUE))
    with connect(fsspec.filesystem("simplecache", fs=filesystem, compression="gzip")) as connection:
        assert connection.sql(f"select content from read_blob('simplecache://{root}/a')").fetchall() == [(VALUE,)]


@pytest.mark.parametrize("name", ["a.csv", "a.csv.gz", "a.parquet"])
def test_a_failed_copy_saves_nothing(filesystem, client, root, name):
    rows = "select case when i < 900000 then i else error('failed row') end from range(1000000) t(i)"
    with connect(filesystem) as connection, pytest.raises(duckdb.Error, match="failed row"):
        connection.sql(f"copy ({rows}) to 'jesper://{root}/{name}'")
    with pytest.raises(FileNotFoundError):
        client.history(f"{root}/{name}")


def test_a_partitioned_copy_creates_its_directory(filesystem, root):
    copy = f"copy (select i % 2 k, i from range(10) t(i)) to 'jesper://{root}/a' (format parquet, partition_by k)"
    with connect(filesystem) as connection:
        connection.sql(copy)
        with pytest.raises(duckdb.Error, match="not empty"):
            connection.sql(copy)
        query = f"select k, sum(i) from 'jesper://{root}/a/*/*.parquet' group by k order by k"
        assert connection.sql(query).fetchall() == [(0, 20), (1, 25)]
