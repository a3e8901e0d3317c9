"""The file system's guarantees also hold behind the caching file systems of fsspec."""

import contextlib
import gzip
import json
import os
import subprocess
import sys

import fsspec
import pytest

import jesper


@pytest.mark.parametrize("protocol", ["simplecache", "filecache"])
@pytest.mark.parametrize(
    ("method", "expected"),
    [("exists", [True, True, False]), ("isfile", [False, True, False]), ("isdir", [True, False, False])],
)
def test_a_refusal_behind_a_cache_is_no_missing_file(client, root, paused_pool, protocol, method, expected):
    def get_method(**options):
        return getattr(fsspec.filesystem(protocol, target_protocol="jesper", target_options=options), method)

    client.put(f"{root}/data/a", b"")
    assert [get_method(timeout=60)(f"{root}/{key}") for key in ["data", "data/a", "b"]] == expected
    with pytest.raises(jesper.UnavailableError):
        get_method(config=str(paused_pool.client_config), timeout=0.2)("lab-00:raw/data/a")


@pytest.mark.parametrize("opener", ["method", "function"])
@pytest.mark.parametrize(("mode", "values"), [("b", [b"good", b"partial"]), ("t", ["good", "partial"])])
def test_a_failed_block_behind_a_cache_saves_nothing(client, root, tmp_path, opener, mode, values):
    def open_file(access):
        options = {"jesper": {"timeout": 60}, "simplecache": {"cache_storage": str(tmp_path)}}
        file = fsspec.open(f"simplecache::jesper://{root}/a", access + mode, **options)
        return file if opener == "function" else file.fs.open(file.path, access + mode)

    with open_file("w") as file:
        file.write(values[0])
    with pytest.raises(ZeroDivisionError), open_file("w") as file:
        file.write(values[1])
        raise ZeroDivisionError
    assert client.get(f"{root}/a").value == b"good"
    with open_file("r") as file:
        assert file.read() == values[0]
    try:
        raise ZeroDivisionError
    except ZeroDivisionError:
        with open_file("w") as file:
            file.write(values[0] * 2)
    assert client.get(f"{root}/a").value == b"goodgood"


@pytest.fixture(params=["simplecache", "filecache"])
def cache(request, tmp_path):
    return fsspec.filesystem(request.param, fs=fsspec.filesystem("jesper", timeout=60), cache_storage=str(tmp_path))


def test_a_cache_omits_only_missing_files(cache, client, root, paused_pool):
    target = fsspec.filesystem("jesper", config=paused_pool.client_config, timeout=0.2)
    paused = fsspec.filesystem(cache.protocol, fs=target)
    with pytest.raises(jesper.UnavailableError):
        paused.cat(["lab-00:raw/data/a"], on_error="omit")
    with pytest.raises(jesper.UnavailableError):
        paused.get_mapper("lab-00:raw/data").getitems(["a"], on_error="omit")
    client.put(f"{root}/a", b"1")
    assert cache.cat([f"{root}/a", f"{root}/b"], on_error="omit") == {f"{root}/a": b"1"}


def test_a_compressed_file_behind_a_cache_is_saved(cache, client, root):
    with cache.open(f"{root}/a", "wb", compression="gzip") as file:
        file.write(b"new")
    assert gzip.decompress(client.get(f"{root}/a").value) == b"new"


def test_a_failed_write_changes_neither_the_value_nor_its_cached_copy(cache, client, root):
    path = f"{root}/a"
    client.put(path, b"old")
    assert cache.cat(path) == b"old"
    with pytest.raises(FileExistsError):
        cache.open(path, "xb")
    with pytest.raises(KeyError), fsspec.open_files([f"{cache.protocol}::jesper://{path}"], "wb") as files:
        files[0].write(b"partial")
        raise KeyError
    with contextlib.suppress(TypeError):
        json.dump([1, object()], cache.open(path, "w"))
    assert client.get(path).value == cache.cat(path) == b"old"


def test_a_file_behind_a_cache_can_seek_and_append(cache, client, root):
    path = f"{root}/a"
    for mode, value, expected in [("wb", b"12", b"12"), ("ab", b"3", b"123"), ("r+b", b"4", b"423")]:
        with cache.open(path, mode) as file:
            file.seek(0)
            file.write(value)
        assert client.get(path).value == cache.cat(path) == expected
    with fsspec.open_files([f"{cache.protocol}::jesper://{path}"], "w", jesper={"timeout": 60}) as files:
        files[0].write("new")
    assert client.get(path).value == b"new"


@pytest.mark.parametrize("is_target", [False, True])
def test_a_transaction_behind_a_cache_saves_only_finished_files(cache, client, root, is_target):
    with (cache.fs if is_target else cache).transaction:
        for name in "ab":
            with contextlib.suppress(KeyError), cache.open(f"{root}/{name}", "wb") as file:
                file.write({"a": b"1"}[name])
        assert list(client.list(f"{root}/")) == []
    assert cache.fs.cat(f"{root}/*") == {f"{root}/a": b"1"}


@pytest.mark.parametrize("is_target", [False, True])
def test_a_transaction_refuses_to_continue_its_pending_file(cache, client, root, is_target):
    path = f"{root}/a"
    client.put(path, b"old")
    with (cache.fs if is_target else cache).transaction:
        write_file(cache, path, b"n", "r+b")
        for mode in ["ab", "r+b", "rb"]:
            with pytest.raises(jesper.InvalidArgumentError, match="only at its end"):
                cache.open(path, mode)
        assert client.get(path).value == b"old"
    assert client.get(path).value == cache.cat(path) == b"nld"


def test_a_replaced_local_file_is_saved(cache, client, root, tmp_path):
    with cache.open(f"{root}/a", "wb") as file:
        (tmp_path / "output").write_bytes(b"new")
        (tmp_path / "output").replace(file.name)
    assert client.get(f"{root}/a").value == b"new"


@pytest.mark.parametrize("initial_value", [b"", b"0"])
def test_an_overlapping_append_is_refused(cache, client, root, initial_value):
    if initial_value:
        client.put(f"{root}/a", initial_value)
    with pytest.raises(jesper.ConflictError), cache.open(f"{root}/a", "ab") as file:
        file.write(b"lost")
        write_file(cache, f"{root}/a".replace(":", "/"), b"1", "ab")
    write_file(cache, f"{root}/a", b"2", "ab")
    assert client.get(f"{root}/a").value == initial_value + b"12"
    assert os.listdir(cache.storage[-1]) == []


def test_an_append_follows_a_deletion(cache, client, root):
    client.put(f"{root}/a", b"old")
    client.delete(f"{root}/a")
    with pytest.raises(FileNotFoundError):
        cache.open(f"{root}/a", "r+b")
    write_file(cache, f"{root}/a", b"new", "ab")
    assert client.get(f"{root}/a").value == b"new"


@pytest.mark.parametrize(("mode", "value"), [("w", "new"), ("wb", b"new")])
def test_a_forked_child_does_not_duplicate_buffered_contents(client, root, tmp_path, mode, value):
    program = f"""
import fsspec, os, sys
cache = fsspec.filesystem("simplecache", fs=fsspec.filesystem("jesper", timeout=60), cache_storage=sys.argv[2])
file = cache.open(sys.argv[1], {mode!r})
file.write({value!r})
if os.fork():
    os.wait()
    file.close()
"""
    subprocess.run([sys.executable, "-c", program, f"{root}/a", tmp_path], check=True)
    assert client.get(f"{root}/a").value == b"new"


def write_file(filesystem, path, value, mode="wb", **options):
    with filesystem.open(path, mode, **options) as file:
        file.write(value)


@pytest.mark.parametrize("name", ["existing", "new"])
def test_no_change_precedes_an_earlier_write_of_a_cache_transaction(cache, root, tmp_path, name):
    path, other_path, source = f"{root}/data/{name}", f"{root}/other", tmp_path / "source"
    values = {f"{root}/data/existing": b"old", other_path: b"other"}
    source.write_bytes(b"source")
    refused_calls = [
        lambda: cache.mv(path, other_path),
        lambda: cache.cp(path, other_path),
        lambda: cache.cp(f"{root}/data", f"{root}/copy", recursive=True),
        lambda: cache.mv(f"{root}/data/*", f"{root}/copy/"),
        lambda: cache.rm(f"{root}/data/*"),
        lambda: cache.rm(f"{root}/data", recursive=True),
    ]
    for change_file, expected in [
        (lambda: None, b"draft"),
        (lambda: cache.cp(other_path, path), b"other"),
        (lambda: cache.put(str(source), path), b"source"),
        (lambda: cache.write_text(path, "text"), b"text"),
        (lambda: cache.fs.pipe(path.replace(":", "/"), b"direct"), b"direct"),
        (lambda: cache.rm(path), None),
    ]:
        cache.fs.pipe(values)
        with cache.transaction:
            write_file(cache, path, b"draft")
            for call in refused_calls:
                with pytest.raises(jesper.InvalidArgumentError, match="only at its end"):
                    call()
            change_file()
        expected_values = {name: value for name, value in (values | {path: expected}).items() if value}
        assert cache.fs.cat(root, recursive=True) == expected_values


def test_a_failed_cache_transaction_changes_nothing(cache, root):
    cache.pipe(values := {f"{root}/{key}": b"old" for key in "abc"})
    with pytest.raises(KeyError), cache.transaction:
        write_file(cache, f"{root}/a", b"new", "r+b")
        cache.pipe(f"{root}/b", b"new")
        cache.mv(f"{root}/c", f"{root}/d")
        raise KeyError
    assert cache.fs.cat(root, recursive=True) == values


def test_a_cache_transaction_is_a_part_of_an_enclosing_one(cache, client, root):
    client.put(f"{root}/a", b"old")
    with cache.fs.transaction:
        cache.rm(f"{root}/a")
        with cache.transaction:
            write_file(cache, f"{root}/a", b"1")
            with cache.transaction:
                write_file(cache, f"{root}/b", b"2")
    assert cache.fs.cat(f"{root}/*") == {f"{root}/a": b"1", f"{root}/b": b"2"}


def test_a_cache_transaction_saves_only_closed_files(cache, client, root):
    with cache.transaction:
        write_file(cache, f"{root}/a", b"rows", compression="gzip")
        assert not cache.exists(f"{root}/b")
        file = cache.open(f"{root}/b", "w")
        file.write("buffered")
    assert gzip.decompress(client.get(f"{root}/a").value) == b"rows"
    assert not cache.exists(f"{root}/b")


def test_an_exclusive_write_behind_a_cache_replaces_no_file(cache, client, root):
    with cache.transaction:
        cache.pipe_file(f"{root}/a", b"first", mode="create")
        with pytest.raises(FileExistsError):
            cache.open(f"{root}/a", "xb")
    with pytest.raises(FileExistsError):
        cache.pipe_file(f"{root}/a", b"second", mode="create")
    assert client.get(f"{root}/a").value == b"first"


@pytest.mark.parametrize("protocol", ["simplecache", "filecache"])
@pytest.mark.parametrize(
    "statements",
    [
        "with cache.transaction:\n if not os.fork(): cache.pipe(path, b'new'); os._exit(0)\n os.wait()",
        "file = cache.open(path, 'r+'); file.read(); jesper.Client(timeout=60).put(path, b'new')",
    ],
    ids=["fork_in_transaction", "unmodified_file_at_exit"],
)
def test_a_deferred_commit_of_a_cache_loses_no_confirmed_write(client, root, tmp_path, protocol, statements):
    program = f"""
import fsspec, jesper, os, sys
def open_cache():
    return fsspec.filesystem({protocol!r}, fs=fsspec.filesystem("jesper", timeout=60), cache_storage=sys.argv[2])
cache, path = open_cache(), sys.argv[1]
{statements}
"""
    client.put(f"{root}/a", b"old")
    command = [sys.executable, "-c", program, f"{root}/a", tmp_path]
    subprocess.run(command, check=True)
    assert client.get(f"{root}/a").value == b"new"


@pytest.mark.parametrize(("mode", "expected"), [("r+b", b"!ater"), ("ab", b"later!")])
def test_only_a_modified_file_behind_a_cache_is_saved(cache, client, root, mode, expected):
    path = f"{root}/a"
    client.put(path, b"old")
    with cache.open(path, mode):
        client.put(path, b"later")
    assert client.get(path).value == b"later"
    with cache.open(path, mode) as file:
        os.pwrite(file.fileno(), b"!", 0)
    assert client.get(path).value == expected
