"""Only `close` or a finished `with` block saves a file. A dropped one saves nothing, and names its address."""

import asyncio
import contextlib
import gc
import gzip
import io
import json
import subprocess
import sys
import weakref
import zipfile
from concurrent.futures import ThreadPoolExecutor

import duckdb
import fsspec
import pyarrow
import pyarrow.csv
import pyarrow.fs
import pyarrow.parquet
import pytest

import jesper
from jesper.filesystem import JesperFileSystem

TABLE = pyarrow.table({"value": [1]})

PROLOGUE = """
import atexit, contextlib, csv, fsspec, gc, jesper, logging, os, sys, threading, warnings, weakref
warnings.simplefilter("ignore")
def open_file(mode="w", **options):
    return fsspec.filesystem("jesper", timeout=60).open(sys.argv[1], mode, **options)
def generate_rows():
    yield "partial"
    raise KeyError
def write_rows():
    file = open_file()
    file.writelines(generate_rows())
    file.close()
def open_parquet():
    import pyarrow.parquet
    table = pyarrow.table({"value": [1]})
    filesystem = fsspec.filesystem("jesper", timeout=60)
    writer = pyarrow.parquet.ParquetWriter(sys.argv[1], table.schema, filesystem=filesystem)
    writer.write_table(table)
    return writer
def start_transaction():
    filesystem = fsspec.filesystem("jesper", timeout=60)
    filesystem.start_transaction()
    return filesystem
def open_cached(mode):
    return fsspec.filesystem("simplecache", fs=fsspec.filesystem("jesper", timeout=60)).open(sys.argv[1], mode)
class SuppressingManager(contextlib.closing):
    def __exit__(self, *details):
        self.thing.close()
        return True
def open_gzip():
    from pyarrow.fs import FSSpecHandler, PyFileSystem
    return PyFileSystem(FSSpecHandler(fsspec.filesystem("jesper", timeout=60))).open_output_stream(sys.argv[1], "gzip")
"""


def run_program(client, address, program, exit_status=0):
    """Returns the value of `address` after `program`, and the standard error."""
    client.put(address, b"old")
    command = [sys.executable, "-c", PROLOGUE + program, address]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == exit_status, result.stderr
    return client.get(address).value, result.stderr


class LibraryFile:
    def __init__(self, file):
        self.file = file

    def write(self, data):
        self.file.write(data)


class FinalizingFile(LibraryFile):
    def __del__(self):
        self.file.close()


class WeaklyFinalizingFile(LibraryFile):
    def __init__(self, file):
        super().__init__(file)
        weakref.finalize(self, file.close)


class ClosingStream(LibraryFile, io.RawIOBase):
    def close(self):
        self.file.close()


def open_binary(path, **options):
    return fsspec.filesystem("jesper", timeout=60).open(path, "wb", **options)


def open_text(path, **options):
    return fsspec.filesystem("jesper", timeout=60).open(path, "w", **options)


def open_arrow_stream(path, **options):
    handler = pyarrow.fs.FSSpecHandler(fsspec.filesystem("jesper", timeout=60))
    return pyarrow.fs.PyFileSystem(handler).open_output_stream(path, **options)


def open_url(url, mode, **options):
    return fsspec.open(url, mode, jesper={"timeout": 60}, **options).open()


def start_generator(path):
    def write_pieces():
        file = open_binary(path)
        try:
            yield file.write(b"new")
        finally:
            file.close()

    generator = write_pieces()
    next(generator)
    return generator


def write_data(file, data):
    file.write(data)
    return file


# Each returns the only reference to an unclosed file.
UNCLOSED_FILES = {
    "client": lambda path: write_data(jesper.Client(timeout=60).open_writer(path), b"new"),
    "binary": lambda path: write_data(open_binary(path), b"new"),
    "text": lambda path: write_data(open_text(path), "new"),
    "buffered": lambda path: write_data(io.TextIOWrapper(io.BufferedWriter(open_binary(path))), "new"),
    "gzip": lambda path: write_data(open_binary(path, compression="gzip"), b"new"),
    "gzip_text": lambda path: write_data(open_text(path, compression="gzip"), "new"),
    "url_text": lambda path: write_data(open_url(f"jesper://{path}", "w"), "new"),
    "url_xz": lambda path: write_data(open_url(f"jesper://{path}", "w", compression="xz"), "new"),
    "cached_text": lambda path: write_data(open_url(f"simplecache::jesper://{path}", "w"), "new"),
    "cached_binary": lambda path: write_data(open_url(f"simplecache::jesper://{path}", "wb"), b"new"),
    "del_method": lambda path: write_data(FinalizingFile(open_binary(path)), b"new"),
    "weakref": lambda path: write_data(WeaklyFinalizingFile(open_binary(path)), b"new"),
    "io_subclass": lambda path: write_data(ClosingStream(open_binary(path)), b"new"),
    "generator": start_generator,
    "arrow": lambda path: write_data(open_arrow_stream(path), b"new"),
    "arrow_gzip": lambda path: write_data(open_arrow_stream(path, compression="gzip"), b"new"),
    "arrow_buffered": lambda path: write_data(open_arrow_stream(path, buffer_size=100), b"new"),
    "arrow_csv": lambda path: write_data(
        pyarrow.csv.CSVWriter(open_arrow_stream(path, compression="gzip"), TABLE.schema), TABLE
    ),
    "parquet": lambda path: write_data(
        pyarrow.parquet.ParquetWriter(path, TABLE.schema, filesystem=fsspec.filesystem("jesper", timeout=60)), TABLE
    ),
}


@pytest.mark.parametrize("cause", ["statement", "exception", "cycle"])
@pytest.mark.parametrize("name", UNCLOSED_FILES)
def test_a_dropped_file_is_not_saved(client, root, capsys, name, cause):
    path, open_file = f"{root}/a", UNCLOSED_FILES[name]
    client.put(path, b"old")
    if cause == "statement":
        open_file(path)
    elif cause == "exception":
        with contextlib.suppress(KeyError):
            print(open_file(path), {}["missing"])
    else:
        cycle = [open_file(path)]
        cycle.append(cycle)
        del cycle
    # A weak reference's callback releases its file only after the first collection.
    gc.collect()
    gc.collect()
    assert client.get(path).value == b"old"
    assert capsys.readouterr().err.count(f"'{path}' is not saved") == 1


@pytest.mark.parametrize(
    ("program", "exit_status"),
    [
        ("file = open_file(); file.write('new')", 1),
        ("file = open_file('wb'); file.write(b'new')", 1),
        ("file = open_file(compression='gzip'); file.write('new')", 1),
        ("file = open_file(); file.write('new'); weakref.finalize(open_file, file.close)", 1),
        ("logging.basicConfig(stream=open_file()); logging.error('new')", 1),
        ("threading.Thread(target=lambda file: threading.Event().wait(), args=[open_file()], daemon=True).start()", 1),
        ("def main():\n file = open_file(); file.write('new'); sys.exit(0)\nmain()", 1),
        ("writer = open_parquet()", 1),
        ("stream = open_gzip(); stream.write(b'new')", 1),
        ("try: write_rows()\nexcept KeyError as error: errors = [error]", 1),
        ("try: write_rows()\nexcept KeyError: sys.exit(0)", 1),
        ("threading.excepthook = id; threading.Thread(target=write_rows).start()", 1),
        ("with fsspec.filesystem('jesper', timeout=60).transaction, contextlib.suppress(KeyError): write_rows()", 1),
        ("with open_file() as file: file.write('new'); sys.exit(0)", 1),
        ("if not os.fork(): file = open_file(); file.write('new'); sys.exit(0)\nsys.exit(os.wait()[1] >> 8)", 1),
        ("file = open_file(); file.write('new'); os._exit(0)", 1),
        ("file = open_file(); file.write('new'); os._exit(3)", 3),
        ("file = open_file(); file.write('new'); sys.exit(256)", 1),
        ("filesystem = start_transaction(); filesystem.pipe(sys.argv[1], b'new')", 1),
        ("filesystem = start_transaction(); filesystem.write_text(sys.argv[1], 'new')", 1),
        ("file = jesper.Client(timeout=60).open_writer(sys.argv[1], if_absent=True); atexit.register(file.close)", 1),
        ("with SuppressingManager(open_file('wb')): raise KeyError", 1),
        ("file = open_cached('r+b'); file.write(b'new')", 1),
        ("file = open_cached('a'); file.write('new')", 1),
        ("from concurrent.futures import ThreadPoolExecutor; future = ThreadPoolExecutor().submit(write_rows)", 1),
        ("write_rows()", 1),
        ("csv.writer(open_file()).writerows(generate_rows())", 1),
        ("open_gzip().write({}['missing'])", 1),
        ("writer = open_parquet(); sys.exit(3)", 3),
    ],
)
def test_an_exit_saves_no_unclosed_file(client, root, program, exit_status):
    value, stderr = run_program(client, f"{root}/a", program, exit_status)
    assert value == b"old"
    assert stderr.count(f"'{root}/a' is not saved") == 1, stderr


def test_a_file_in_a_deep_stored_traceback_is_not_saved(client, root):
    """CPython postpones the deallocation of deeply nested objects."""
    program = (
        "def call_nested(depth): call_nested(depth - 1) if depth else write_rows()\n"
        "for depth in range(40, 50):\n try: call_nested(depth)\n"
        " except KeyError as error: errors = [error]\n del errors"
    )
    value, stderr = run_program(client, f"{root}/a", program, 1)
    assert (value, stderr.count("is not saved")) == (b"old", 10)


@pytest.mark.parametrize(
    "program",
    [
        "atexit.register(lambda: file.close()); file = open_file(); file.write('new')",
        "file = open_file('wb'); file.write(b'new')\nif os.fork(): os.wait(); file.close()",
        "class Report:\n def __del__(self):\n"
        + "  with fsspec.open(f'jesper://{sys.argv[1]}', 'w', timeout=60) as file: file.write('new')\nReport()",
    ],
    ids=["exit_handler", "after_the_exit_of_a_child", "opened_by_a_finalizer"],
)
def test_a_closed_file_is_saved_without_a_message(client, root, program):
    assert run_program(client, f"{root}/a", program) == (b"new", "")


@pytest.mark.parametrize(
    "program",
    [
        "file = open_file('wb'); file.write(b'new'); file.discard()",
        "file = open_cached('r+b'); file.read()",
        "file = open_cached('r+'); file.read()",
        "with contextlib.suppress(KeyError), open_file() as file: file.writelines(generate_rows())",
        "with contextlib.suppress(KeyError), open_file() as file:\n with SuppressingManager(file): 1 / 0\n {}['a']",
        "import duckdb; duckdb.register_filesystem(fsspec.filesystem('jesper', timeout=60))\n"
        + "rows = \"select case when i < 900000 then i else error('row') end from range(1000000) t(i)\"\n"
        + "with contextlib.suppress(duckdb.Error): duckdb.sql(f\"copy ({rows}) to 'jesper://{sys.argv[1]}.csv'\")",
    ],
    ids=["discard", "unmodified", "unmodified_text", "handled_exception", "own_with_block", "failed_copy"],
)
def test_a_file_that_is_discarded_on_purpose_keeps_the_exit_status(client, root, program):
    assert run_program(client, f"{root}/a", program) == (b"old", "")


@pytest.mark.parametrize("compression", [None, "gzip"])
@pytest.mark.parametrize("mode", ["w", "wb"])
@pytest.mark.parametrize("manager_type", ["class", "generator", "async"])
def test_any_context_manager_saves_nothing_after_an_exception(client, root, manager_type, mode, compression):
    file = fsspec.filesystem("jesper", timeout=60).open(f"{root}/a", mode, compression=compression)

    def finish_file():
        file.close()

    class Manager(contextlib.AbstractContextManager, contextlib.AbstractAsyncContextManager):
        def __exit__(self, *details):
            finish_file()

        async def __aexit__(self, *details):
            await asyncio.sleep(0)
            finish_file()

    @contextlib.contextmanager
    def close_finally():
        try:
            yield
        finally:
            finish_file()

    async def raise_in_block():
        async with Manager() if manager_type == "async" else contextlib.nullcontext():
            with {"class": Manager, "generator": close_finally, "async": contextlib.nullcontext}[manager_type]():
                raise KeyError

    with pytest.raises(KeyError, match=f"'{root}/a' is not saved"):
        asyncio.run(raise_in_block())
    file.__exit__(KeyError, KeyError(), None)
    assert list(client.list(f"{root}/")) == []


def test_a_context_manager_saves_its_report_of_an_exception(client, root):
    earlier_file = open_text(f"{root}/earlier")

    class Reporter(contextlib.AbstractContextManager):
        def __exit__(self, *details):
            write_data(open_text(f"{root}/own"), "report").close()
            with earlier_file:
                earlier_file.write("report")

    with pytest.raises(KeyError), Reporter():
        raise KeyError
    assert [client.get(f"{root}/{name}").value for name in ["own", "earlier"]] == [b"report"] * 2


@pytest.mark.xfail(reason="journal/bugs/handled-parquet-error-exits-with-one.md", raises=AssertionError, strict=True)
def test_a_handled_error_of_a_parquet_writer_keeps_the_exit_status(client, root):
    program = (
        "import pyarrow.parquet; filesystem = fsspec.filesystem('jesper', timeout=60)\n"
        "try: pyarrow.parquet.write_table(pyarrow.table({'a': [{}]}), sys.argv[1], filesystem=filesystem)\n"
        "except pyarrow.ArrowNotImplementedError: filesystem.pipe(sys.argv[1], b'new')"
    )
    assert run_program(client, f"{root}/a", program) == (b"new", "")


def test_a_context_manager_saves_a_report_from_its_own_exception_handler(client, root):
    class Reporter(contextlib.AbstractContextManager):
        def __exit__(self, *details):
            try:
                raise TimeoutError
            except TimeoutError:
                write_data(open_text(f"{root}/a"), "report").close()

    with pytest.raises(KeyError), Reporter():
        raise KeyError
    assert client.get(f"{root}/a").value == b"report"


def test_a_cancelled_task_saves_its_file_after_an_exception_of_the_main_task(client, root):
    tasks = []

    async def write_log():
        file = write_data(open_text(f"{root}/a"), "log")
        try:
            await asyncio.Event().wait()
        finally:
            file.close()

    async def raise_error():
        tasks.append(asyncio.create_task(write_log()))
        await asyncio.sleep(0)
        raise KeyError

    with pytest.raises(KeyError):
        asyncio.run(raise_error())
    assert client.get(f"{root}/a").value == b"log"


def test_a_context_manager_saves_a_duckdb_copy_that_another_thread_has_opened(client, root):
    class WorkerFileSystem(JesperFileSystem):
        def open(self, *arguments, **options):
            with ThreadPoolExecutor(1) as executor:
                return executor.submit(super().open, *arguments, **options).result()

    class Reporter(contextlib.AbstractContextManager):
        def __exit__(self, *details):
            connection.execute(f"copy (select 1 as x) to 'jesper://{root}/a.csv'")

    with duckdb.connect(config={"threads": 1, "autoinstall_known_extensions": False}) as connection:
        connection.register_filesystem(WorkerFileSystem(timeout=60))
        with pytest.raises(KeyError), Reporter():
            raise KeyError
    assert client.get(f"{root}/a.csv").value == b"x\n1\n"


@pytest.mark.parametrize(("mode", "prefix"), [("w", ""), ("wb", "b")])
def test_a_child_cannot_write_the_file_of_its_parent(client, root, mode, prefix):
    program = (
        f"file = open_file({mode!r}); file.write({prefix}'parent')\n"
        f"if os.fork(): os.wait(); file.close()\nelse: file.write({prefix}'child')"
    )
    value, stderr = run_program(client, f"{root}/a", program)
    assert value == b"parent"
    assert f"'{root}/a' is not saved by this process" in stderr


@pytest.mark.parametrize("wrapper_type", [io.TextIOWrapper, io.BufferedWriter, FinalizingFile, ClosingStream])
@pytest.mark.parametrize("compression", [None, "gzip"])
def test_a_file_outlives_its_dropped_wrapper(client, root, capsys, wrapper_type, compression):
    file = open_binary(f"{root}/a", compression=compression)
    file.write(b"first ")
    wrapper_type(file)
    assert list(client.list(f"{root}/")) == []
    file.write(b"second")
    file.close()
    assert (gzip.decompress if compression else bytes)(client.get(f"{root}/a").value) == b"first second"
    assert root not in capsys.readouterr().err


@pytest.mark.parametrize("name", [name for name in UNCLOSED_FILES if name.startswith(("arrow_", "gzip", "parquet"))])
def test_close_saves_through_a_wrapper(client, root, name):
    file = UNCLOSED_FILES[name](f"{root}/a")
    file.close()
    # pyarrow's `CSVWriter` does not close its stream.
    assert len(list(client.list(f"{root}/"))) == (name != "arrow_csv")


def test_json_dump_without_close_is_not_saved(client, root, capsys):
    json.dump([1], open_text(f"{root}/a"))
    assert list(client.list(f"{root}/")) == []
    assert f"{root}/a" in capsys.readouterr().err


@pytest.mark.parametrize("is_closed", [False, True])
def test_a_zip_archive_is_saved_only_by_its_close(client, root, capsys, is_closed):
    opener = fsspec.open(f"zip://member::jesper://{root}/a", "w", jesper={"timeout": 60}, zip={"mode": "w"})
    with opener as file:
        file.write("new")
    if is_closed:
        opener.fs.close()
    del opener, file
    gc.collect()
    archives = [zipfile.ZipFile(client.open_reader(info.address)) for info in client.list(f"{root}/")]
    assert [archive.read("member") for archive in archives] == [b"new"] * is_closed
    assert (f"'{root}/a' is not saved" in capsys.readouterr().err) != is_closed


@pytest.mark.parametrize("target", ["opener", "opener.fs.open('member', 'w')"])
def test_a_zip_archive_with_an_aborted_member_is_not_saved(client, root, target):
    program = (
        "opener = fsspec.open(f'zip://member::jesper://{sys.argv[1]}', 'w', jesper={'timeout': 60}, zip={'mode': 'w'})"
        f"\nwith contextlib.suppress(KeyError), {target} as file: file.writelines(generate_rows())"
    )
    value, stderr = run_program(client, f"{root}/a", program, 1)
    assert (value, stderr.count(f"'{root}/a' is not saved")) == (b"old", 1)


@pytest.mark.parametrize("mode", ["w", "wb"])
@pytest.mark.parametrize("compression", [None, "gzip"])
def test_close_of_an_aborted_file_raises(root, mode, compression):
    opener = fsspec.open(f"jesper://{root}/a", mode, compression=compression, timeout=60)
    with pytest.raises(KeyError, match=f"'{root}/a' is not saved"), opener as file:
        raise KeyError
    with pytest.raises(jesper.JesperError, match="not saved"):
        file.close()


def test_only_an_explicit_discard_ends_a_with_block_normally(root):
    filesystem = fsspec.filesystem("jesper", timeout=60)
    with filesystem.open(f"{root}/a", "wb") as file:
        file.discard()
    with pytest.raises(jesper.JesperError, match="not saved"):
        file.close()
    with (
        pytest.raises(jesper.JesperError, match="not saved"),
        filesystem.open(f"{root}/a", "wb") as file,
        contextlib.suppress(KeyError),
        io.TextIOWrapper(file),
    ):
        raise KeyError
    assert not filesystem.exists(f"{root}/a")


def test_a_failing_async_exit_stack_saves_nothing(client, root):
    async def write_text():
        async with contextlib.AsyncExitStack() as stack:
            stack.enter_context(io.TextIOWrapper(client.open_writer(f"{root}/a"))).write("partial")
            raise KeyError

    with pytest.raises(KeyError):
        asyncio.run(write_text())
    assert list(client.list(f"{root}/")) == []


@pytest.mark.parametrize("name", sorted(UNCLOSED_FILES.keys() - {"del_method", "weakref", "generator", "arrow_csv"}))
@pytest.mark.parametrize("has_closing", [False, True])
def test_an_aborted_with_block_saves_nothing(client, root, name, has_closing):
    file = UNCLOSED_FILES[name](f"{root}/a")
    with pytest.raises(KeyError, match=f"'{root}/a' is not saved"), contextlib.closing(file) if has_closing else file:
        raise KeyError
    assert list(client.list(f"{root}/")) == []
