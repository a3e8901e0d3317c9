"""A text file without `close` is saved when it is dropped, unless an exception drops it."""

import asyncio
import contextlib
import gzip
import io
import subprocess
import sys

import fsspec
import pytest

import jesper

PROLOGUE = """
import contextlib, csv, fsspec, gc, sys, threading
def open_file():
    return fsspec.filesystem("jesper", timeout=60).open(sys.argv[1], "w")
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
def open_gzip():
    from pyarrow.fs import FSSpecHandler, PyFileSystem
    return PyFileSystem(FSSpecHandler(fsspec.filesystem("jesper", timeout=60))).open_output_stream(sys.argv[1], "gzip")
def open_zip():
    return fsspec.open(f"zip://member::jesper://{sys.argv[1]}", "w", jesper={"timeout": 60}, zip={"mode": "w"})
def raise_error(writer):
    raise KeyError
"""


def run_program(client, address, program, exit_status=0):
    """Returns the value of `address` after `program`, and the standard error."""
    client.put(address, b"old")
    command = [sys.executable, "-c", PROLOGUE + program, address]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    has_traceback = result.stderr.startswith("Traceback") or "\nTraceback" in result.stderr
    assert result.returncode == (1 if has_traceback else exit_status), result.stderr
    return client.get(address).value, result.stderr


@pytest.mark.parametrize(
    "program",
    [
        "open_file().writelines(generate_rows())",
        "open_file().write({}['missing'])",
        "csv.writer(open_file()).writerows(generate_rows())",
        "open_file().write(next(iter([])))",
        "write_rows()",
        "with fsspec.filesystem('jesper', timeout=60).transaction, contextlib.suppress(KeyError): write_rows()",
        "try: open_file().writelines(generate_rows())\nexcept KeyError: pass",
        "try: write_rows()\nexcept KeyError: pass",
        "try: write_rows()\nexcept KeyError as error: pass",
        "def main():\n try: write_rows()\n except KeyError as error: return str(error)\nmain()",
        "with contextlib.suppress(KeyError): write_rows()",
        "threading.excepthook = id; threading.Thread(target=write_rows).start()",
    ],
)
def test_a_text_file_that_an_exception_drops_is_not_saved(client, root, program):
    value, stderr = run_program(client, f"{root}/a", program)
    assert value == b"old"
    assert "not saved" in stderr


@pytest.mark.parametrize(
    "program",
    [
        "open_file().write('new')",
        "try: raise KeyError\nexcept KeyError as error: open_file().write('new')",
        "file = open_file(); file.write('new')\ntry: raise KeyError\nexcept KeyError: pass\nfile = None",
        "def main():\n file = open_file(); file.write('new'); sys.exit(0)\nmain()",
        "file = open_file(); file.write('new'); gc.collect()",
        "import logging; logging.basicConfig(stream=open_file(), format='%(message)s')\n"
        + "logging.root.handlers[0].terminator = ''; logging.error('new')",
    ],
)
def test_a_text_file_that_the_program_drops_is_saved(client, root, program):
    assert run_program(client, f"{root}/a", program) == (b"new", "")


@pytest.mark.parametrize("mode", ["w", "wb"])
@pytest.mark.parametrize("compression", [None, "gzip"])
def test_close_of_an_aborted_file_raises(root, mode, compression):
    opener = fsspec.open(f"jesper://{root}/a", mode, compression=compression, timeout=60)
    with pytest.raises(KeyError), opener as file:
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


@pytest.mark.parametrize(
    "program",
    [
        "try: write_rows()\nexcept KeyError as error: errors = [error]\nerrors.clear()",
        "try: write_rows()\nexcept KeyError as error: errors = [error]\ngc.collect()",
        "try: write_rows()\nexcept KeyError: traceback = sys.exc_info()[2]\ndel traceback",
        "try: write_rows()\nexcept KeyError as error: error.cycle = error; gc.collect()\ngc.collect()",
        "try: write_rows()\nexcept KeyError: sys.exit(0)",
        "from concurrent.futures import ThreadPoolExecutor\n"
        + "with ThreadPoolExecutor() as executor: future = executor.submit(write_rows)\ndel future",
    ],
)
def test_a_text_file_in_a_stored_exception_is_not_saved(client, root, program):
    value, stderr = run_program(client, f"{root}/a", program)
    assert value == b"old"
    assert "not saved" in stderr


@pytest.mark.parametrize(
    "program",
    [
        "file = open_file(); file.write('partial'); gc.collect(); sys.exit(3)",
        "def main():\n file = open_file(); file.write('partial'); raise SystemExit(3)\nmain()",
        "writer = open_parquet(); sys.exit(3)",
    ],
)
def test_a_failing_exit_saves_no_unclosed_file(client, root, program):
    value, stderr = run_program(client, f"{root}/a", program, exit_status=3)
    assert value == b"old"
    assert "not saved" in stderr


@pytest.mark.parametrize("template", ["{}", "try:\n {}\nexcept KeyError: pass"])
@pytest.mark.parametrize(
    "statement",
    [
        "raise_error(open_parquet())",
        "open_parquet().write_table({}['missing'])",
        "raise_error(open_gzip())",
        pytest.param("open_gzip().write({}['missing'])", marks=pytest.mark.xfail(reason="open bug", strict=True)),
        "with open_zip() as file: file.writelines(generate_rows())",
        "with (opener := open_zip()) as file: file.writelines(generate_rows())",
    ],
)
def test_the_finalizer_of_a_library_saves_no_aborted_file(client, root, template, statement):
    value, stderr = run_program(client, f"{root}/a", template.format(statement))
    assert value == b"old"
    assert "not saved" in stderr


@pytest.mark.parametrize(
    ("program", "expected_prefix"),
    [
        ("open_parquet()", b"PAR1"),
        ("writer = open_parquet()", b"PAR1"),
        ("open_gzip().write(b'new')", b"\x1f\x8b"),
        ("with open_zip() as file: file.write('new')", b"PK"),
        ("try: raise KeyError\nexcept KeyError:\n with open_zip() as file: file.write('new')", b"PK"),
    ],
)
def test_the_finalizer_of_a_library_saves_a_finished_file(client, root, program, expected_prefix):
    value, stderr = run_program(client, f"{root}/a", program)
    assert value.startswith(expected_prefix)
    assert stderr == ""


def test_close_in_a_finalizer_of_the_program_saves(client, root):
    program = (
        "class Log:\n def __del__(self): file.write('new'); file.close()\n"
        "file = open_file()\ntry: raise_error(Log())\nexcept KeyError: pass"
    )
    assert run_program(client, f"{root}/a", program) == (b"new", "")


def test_a_failing_async_exit_stack_saves_nothing(client, root):
    async def write_text():
        async with contextlib.AsyncExitStack() as stack:
            stack.enter_context(io.TextIOWrapper(client.open_writer(f"{root}/a"))).write("partial")
            raise KeyError

    with pytest.raises(KeyError):
        asyncio.run(write_text())
    assert list(client.list(f"{root}/")) == []


@pytest.mark.parametrize("setup", ["pass", "client.delete(sys.argv[1])"])
@pytest.mark.parametrize(("handler", "expected"), [("None", b"new"), ("client.put(sys.argv[1], b'later')", b"later")])
def test_a_commit_at_exit_overwrites_no_later_write(client, root, setup, handler, expected):
    program = (
        f"import atexit, jesper\nclient = jesper.Client(timeout=60)\n{setup}\natexit.register(lambda: {handler})\n"
        "def main():\n file = open_file(); file.write('new'); sys.exit(0)\nmain()"
    )
    assert run_program(client, f"{root}/a", program)[0] == expected


@pytest.mark.xfail((3, 12) <= sys.version_info < (3, 14), reason="open bug", strict=False)
def test_a_text_file_in_a_deep_stored_traceback_is_not_saved(client, root):
    program = (
        "def call_nested(depth): call_nested(depth - 1) if depth else write_rows()\n"
        "for depth in range(40, 50):\n try: call_nested(depth)\n"
        " except KeyError as error: errors = [error]\n del errors"
    )
    assert run_program(client, f"{root}/a", program)[0] == b"old"


def test_a_global_gzip_text_file_is_saved_at_exit(client, root):
    program = (
        "file = fsspec.filesystem('jesper', timeout=60).open(sys.argv[1], 'w', compression='gzip')\nfile.write('new')"
    )
    assert gzip.decompress(run_program(client, f"{root}/a", program)[0]) == b"new"
