"""An fsspec call that returns has saved its data, a failed one saves nothing, and neither changes another path."""

import asyncio
import contextlib
import io
import os
import pickle
import threading
from concurrent.futures import ThreadPoolExecutor

import fsspec
import numpy
import pandas
import pyarrow.fs
import pytest
import zarr

import jesper


@pytest.fixture
def filesystem():
    return fsspec.filesystem("jesper", timeout=60)


def read_values(client, root):
    return {info.key: client.get(info.address).value for info in client.list(f"{root}/")}


def save_values(client, root, values):
    client.put_many((f"{root}/{key}", value) for key, value in values.items())


@pytest.mark.parametrize("compression", ["gzip", "bz2", "xz", "zip"])
@pytest.mark.parametrize(("mode", "value"), [("b", b"12.5"), ("t", "12.5")])
def test_closing_a_compressed_file_saves_it(filesystem, root, compression, mode, value):
    file = fsspec.open(f"jesper://{root}/a", "w" + mode, compression=compression, timeout=60).open()
    file.write(value)
    file.close()
    with filesystem.open(f"{root}/a", "r" + mode, compression=compression) as file:
        assert file.read() == value


@pytest.mark.parametrize("compression", [None, "gzip"])
@pytest.mark.parametrize("opener", ["method", "function"])
def test_an_unfinished_text_file_is_not_saved(filesystem, client, root, compression, opener):
    def open_file():
        if opener == "method":
            return filesystem.open(f"{root}/a", "w", compression=compression)
        return fsspec.open(f"jesper://{root}/a", "w", compression=compression, timeout=60)

    with pytest.raises(ZeroDivisionError), open_file() as file:
        file.write("partial")
        raise ZeroDivisionError
    assert read_values(client, root) == {}


def test_a_wrapper_of_a_writer_saves_only_a_finished_file(client, root):
    with pytest.raises(ZeroDivisionError), io.TextIOWrapper(client.open_writer(f"{root}/failed")) as file:
        file.write("partial")
        raise ZeroDivisionError
    with client.open_writer(f"{root}/dropped-wrapper") as writer:
        io.TextIOWrapper(writer).write("first ")
        writer.write(b"second")
    try:
        raise ZeroDivisionError
    except ZeroDivisionError:
        pandas.DataFrame({"a": [1]}).to_csv(f"jesper://{root}/handler", index=False, storage_options={"timeout": 60})
    assert read_values(client, root) == {"dropped-wrapper": b"first second", "handler": b"a\n1\n"}


def test_a_text_file_repeats_its_failures(filesystem, client, pool, root, large_value):
    file = filesystem.open(f"{root}/a", "x")
    client.put(f"{root}/a", large_value.hex().encode())
    for _ in range(2):
        with pytest.raises(FileExistsError):
            file.close()
    with filesystem.open(f"{root}/a", "r") as file:
        file.read(1)
        pool.run_command("rm", "--purge", f"{root}/a")
        with pytest.raises(jesper.JesperError, match="is purged") as failure:
            file.readline()
        assert not isinstance(failure.value, OSError)
        with pytest.raises(jesper.JesperError, match="earlier read"):
            file.readline()


def test_a_removed_version_of_a_live_key_is_not_missing(filesystem, client, pool, root, large_value):
    client.put(f"{root}/a", large_value)
    file = filesystem.open(f"{root}/a")
    pool.run_command("rm", "--purge", f"{root}/a")
    client.put(f"{root}/a", b"new")
    with pytest.raises(jesper.UnavailableError, match="removed during the read"):
        file.read()


def test_a_move_includes_markers_and_listed_directories(filesystem, client, root):
    save_values(client, root, {"in/a": b"a", "in/marker/": b"m", "other/b": b"b"})
    filesystem.mv(f"{root}/in", f"{root}/out", recursive=True)
    filesystem.mv([f"{root}/other"], [f"{root}/moved"], recursive=True)
    assert read_values(client, root) == {"out/a": b"a", "out/marker/": b"m", "moved/b": b"b"}


def test_a_move_overwrites_none_of_its_own_files(filesystem, client, root):
    values = {"a": b"1", "b": b"2", "directory/a": b"3"}
    save_values(client, root, values)
    moves = [
        ([f"{root}/a", f"{root}/b"], [f"{root}/b", f"{root}/a"]),
        ([f"{root}/a", f"{root}/directory/a"], f"{root}/out/"),
        ([f"{root}/a", f"{root}/directory/a"], f"{root}/directory/"),
    ]
    for source, destination in moves:
        with pytest.raises(ValueError, match="another source or destination"):
            filesystem.mv(source, destination)
    assert read_values(client, root) == values


def test_a_transaction_defers_every_kind_of_write(filesystem, client, root, tmp_path, large_value):
    save_values(client, root, {"source": b"1", "replaced": b"2"})
    (tmp_path / "input").write_bytes(large_value)
    for is_aborted in [True, False]:
        with contextlib.suppress(ZeroDivisionError), filesystem.transaction:
            filesystem.pipe(f"{root}/piped", b"3")
            filesystem.put(str(tmp_path / "input"), f"{root}/uploaded")
            filesystem.copy(f"{root}/source", f"{root}/copy")
            filesystem.mv([f"{root}/source", f"{root}/replaced"], f"{root}/moved/")
            assert read_values(client, root) == {"source": b"1", "replaced": b"2"}
            if is_aborted:
                raise ZeroDivisionError
            client.put(f"{root}/replaced", b"new")
    expected = {"piped": b"3", "copy": b"1", "moved/source": b"1", "moved/replaced": b"2", "replaced": b"new"}
    assert read_values(client, root) == expected | {"uploaded": large_value}


def test_a_transaction_includes_only_the_threads_that_use_its_instance(filesystem, client, root):
    def write_files():
        filesystem.write_text(f"{root}/discarded", "1")
        own_filesystem = fsspec.filesystem("jesper", timeout=60)
        own_filesystem.write_text(f"{root}/saved", "2")
        assert own_filesystem.client._session is filesystem.client._session

    with ThreadPoolExecutor(1) as executor, pytest.raises(ZeroDivisionError), filesystem.transaction:
        executor.submit(write_files).result()
        raise ZeroDivisionError
    assert read_values(client, root) == {"saved": b"2"}


def test_an_existing_name_is_not_a_pattern(filesystem, client, root, tmp_path):
    save_values(client, root, {"g1": b"other", "g[1]": b"own", "d1/a": b"other", "d[1]/a": b"own"})
    assert filesystem.cat(f"{root}/g[1]") == b"own"
    filesystem.get(f"{root}/g[1]", str(tmp_path / "output"))
    assert (tmp_path / "output").read_bytes() == b"own"
    filesystem.copy(f"{root}/g[1]", f"{root}/copy")
    filesystem.rm(f"{root}/g[1]")
    filesystem.mv(f"{root}/d[1]", f"{root}/out/", recursive=True)
    assert read_values(client, root) == {"g1": b"other", "d1/a": b"other", "copy": b"own", "out/d[1]/a": b"own"}
    filesystem.rm(f"{root}/g[0-9]")
    assert not filesystem.exists(f"{root}/g1")


def test_a_deleted_name_is_not_a_pattern(filesystem, client, root):
    save_values(client, root, {"d1/a": b"other", "d[1]/a": b"own", "d1/*": b""})
    filesystem.rm(f"{root}/d[1]", recursive=True)
    filesystem.rm(f"{root}/d1/*")
    with pytest.raises(FileNotFoundError):
        filesystem.rm(f"{root}/d[1]", recursive=True)
    assert filesystem.cat(f"{root}/d1/*") == {f"{root}/d1/a": b"other"}


def test_a_new_array_with_pattern_characters_deletes_no_other_array(root):
    options = {"storage_options": {"timeout": 60}, "chunks": (2,), "overwrite": True}
    other_array = zarr.create_array(f"jesper://{root}/run1", data=numpy.ones(4), **options)
    zarr.create_array(f"jesper://{root}/run[1]", data=numpy.zeros(4), **options)
    assert list(other_array[:]) == [1] * 4


def test_a_pattern_matches_namespaces_in_the_spelling_with_a_colon(filesystem, client, root):
    client.put(f"{root}/a", b"")
    assert filesystem.glob(f"{root[:-1]}*/a") == [f"{root}/a"]


def test_pyarrow_reports_a_copy_into_a_missing_namespace(filesystem):
    with pytest.raises(FileNotFoundError, match="namespace"):
        pyarrow.fs.copy_files(__file__, "lab-00:never-created/a", destination_filesystem=filesystem)


def test_an_instance_keeps_the_config_of_its_creation(pool, client, root, monkeypatch, tmp_path):
    client.put(f"{root}/a", b"1")
    monkeypatch.setenv("JESPER_CONFIG", "client.toml")
    filesystems = {}
    for lab in ["lab-00", "lab-01"]:
        monkeypatch.chdir(pool.directory / lab)
        filesystems[lab] = fsspec.filesystem("jesper", timeout=60)
    monkeypatch.chdir(tmp_path)
    os.rmdir(tmp_path)
    assert [filesystem.client.lab for filesystem in filesystems.values()] == list(filesystems)
    with pytest.raises(jesper.ConfigError):
        fsspec.filesystem("jesper").exists(f"{root}/a")


def test_every_stale_result_has_a_label(client, root, tmp_path):
    client.put(f"{root}/a", b"")
    for allow_stale in [False, True]:
        pieces = client.get_stream(f"{root}/a", allow_stale=allow_stale)
        assert list(pieces) == []
        info = client.get_file(f"{root}/a", tmp_path / "output", allow_stale=allow_stale)
        (error,) = client.get_many([f"{root}/absent"], allow_stale=allow_stale)
        results = [pieces, *pickle.loads(pickle.dumps([info, error]))]
        assert [result.is_stale for result in results] == [allow_stale] * 3


def test_an_upload_that_outlives_its_failed_transaction_is_not_saved(filesystem, client, root):
    """After Ctrl-C, a blocking call of fsspec continues on the I/O thread."""
    has_aborted = threading.Event()

    async def write_later():
        await asyncio.to_thread(has_aborted.wait)
        await filesystem._pipe_file(f"{root}/late", b"1")

    with contextlib.suppress(KeyboardInterrupt), filesystem.transaction:
        future = asyncio.run_coroutine_threadsafe(write_later(), filesystem.loop)
        raise KeyboardInterrupt
    has_aborted.set()
    with pytest.raises(jesper.JesperError, match="transaction"):
        future.result()
    filesystem.pipe(f"{root}/next", b"2")
    assert read_values(client, root) == {"next": b"2"}


@pytest.mark.parametrize("compression", [None, "gzip"])
def test_a_finished_with_block_saves_its_file_during_another_exception(filesystem, root, compression):
    file = filesystem.open(f"{root}/a", "w", compression=compression)
    try:
        raise ZeroDivisionError
    except ZeroDivisionError:
        with file:
            file.write("report")
    assert filesystem.read_text(f"{root}/a", compression=compression) == "report"


def test_an_exit_reports_its_unsaved_file(client, root, capsys):
    def write_and_exit():
        with fsspec.open(f"jesper://{root}/a", "w", timeout=60) as file:
            file.write("partial")
            raise SystemExit

    with pytest.raises(SystemExit):
        write_and_exit()
    assert f"'{root}/a' is not saved, because SystemExit" in capsys.readouterr().err
    assert read_values(client, root) == {}
