"""A text file without `close` is saved when it is dropped, unless an exception drops it."""

import contextlib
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
"""


def run_program(client, address, program):
    """Returns the value of `address` after `program`, and the standard error."""
    client.put(address, b"old")
    command = [sys.executable, "-c", PROLOGUE + program, address]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == (1 if result.stderr.startswith("Traceback") or "\nTraceback" in result.stderr else 0)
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


@pytest.mark.xfail(reason="open bug", strict=True)
def test_a_text_file_in_a_stored_exception_is_not_saved(client, root):
    program = "try: write_rows()\nexcept KeyError as error: errors = [error]\nerrors.clear()"
    assert run_program(client, f"{root}/a", program)[0] == b"old"
