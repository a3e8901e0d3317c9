"""`pyarrow.fs.copy_files` saves its destinations or raises, in either order of the imports."""

import io
import subprocess
import sys

import fsspec
import pyarrow.fs
import pytest

PROGRAM = """
import sys, {imports}
from pyarrow.fs import FSSpecHandler, PyFileSystem, SubTreeFileSystem, copy_files

class ConflictingFileSystem(jesper.filesystem.JesperFileSystem):
    def _open(self, path, mode, **options):
        file = super()._open(path, "xb", **options)
        if "conflict" in path:
            self.pipe_file(path, b"other")
        return file

filesystem = SubTreeFileSystem(sys.argv[2], PyFileSystem(FSSpecHandler(ConflictingFileSystem(timeout=60))))
for destination in ["saved", "conflict"]:
    try:
        copy_files(sys.argv[1], destination, destination_filesystem=filesystem)
    except FileExistsError:
        print(destination)
"""


@pytest.mark.parametrize("imports", ["pyarrow.fs, jesper.filesystem", "jesper.filesystem, pyarrow.fs"])
@pytest.mark.parametrize(("suffix", "key"), [("", "saved/a"), ("/a", "saved")])
def test_copy_files_raises_the_error_of_close(client, root, tmp_path, imports, suffix, key):
    (tmp_path / "a").write_bytes(b"new")
    command = [sys.executable, "-c", PROGRAM.format(imports=imports), f"{tmp_path}{suffix}", root.replace(":", "/")]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.stdout == "conflict\n", result.stderr
    assert client.get(f"{root}/{key}").value == b"new"


@pytest.mark.parametrize("use_threads", [False, True])
@pytest.mark.parametrize(("source", "destination"), [("data", "copy"), ("data/a", "copy/a")])
def test_a_failed_read_of_the_source_saves_no_part(client, root, tmp_path, source, destination, use_threads):
    class FailingFile(io.BytesIO):
        def read(self, size=-1):
            if self.tell():
                raise OSError("the source failed")
            return super().read(size)

    class FailingHandler(pyarrow.fs.FSSpecHandler):
        def open_input_stream(self, path):
            return pyarrow.PythonFile(FailingFile(b"partial"), mode="r")

    (tmp_path / "data").mkdir()
    (tmp_path / "data/a").touch()
    client.put(f"{root}/copy/a", b"old")
    filesystems = (
        pyarrow.fs.PyFileSystem(FailingHandler(fsspec.filesystem("file"))),
        fsspec.filesystem("jesper", timeout=60),
    )
    with pytest.raises(OSError, match="the source failed"):
        pyarrow.fs.copy_files(f"{tmp_path}/{source}", f"{root}/{destination}", *filesystems, use_threads=use_threads)
    assert client.get(f"{root}/copy/a").value == b"old"
