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
    paused = fsspec.filesystem(type(cache).protocol, fs=target)
    with pytest.raises(jesper.UnavailableError):
        paused.cat(["lab-00:raw/data/a"], on_error="omit")
    with pytest.raises(jesper.UnavailableError):
        paused.get_mapper("lab-00:raw/data").getitems(["a"], on_error="omit")
    if type(cache).protocol == "filecache":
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
    with pytest.raises(KeyError), fsspec.open_files([f"{type(cache).protocol}::jesper://{path}"], "wb") as files:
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
    with fsspec.open_files([f"{type(cache).protocol}::jesper://{path}"], "w", jesper={"timeout": 60}) as files:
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
def test_a_transaction_behind_a_cache_continues_its_own_writes(cache, client, root, is_target):
    path = f"{root}/a"
    client.put(path, b"old")
    with (cache.fs if is_target else cache).transaction:
        for mode, value, expected in [("wb", b"1", b"1"), ("ab", b"2", b"12"), ("r+b", b"3", b"32")]:
            with contextlib.suppress(KeyError), cache.open(path, "wb"):
                raise KeyError
            assert cache.exists(path)
            with cache.open(path, mode) as file:
                file.write(value)
            with cache.open(path) as file:
                assert file.read() == cache.cat(path) == expected
            assert cache.info(path)["size"] == len(expected)
        assert client.get(path).value == b"old"
    assert client.get(path).value == cache.cat(path) == b"32"


def test_a_replaced_local_file_is_saved(cache, client, root, tmp_path):
    with cache.open(f"{root}/a", "wb") as file:
        (tmp_path / "output").write_bytes(b"new")
        (tmp_path / "output").replace(file.name)
    assert client.get(f"{root}/a").value == b"new"


def test_an_overlapping_append_is_refused(cache, client, root):
    with cache.open(f"{root}/a", "ab") as file:
        file.write(b"1")
        with pytest.raises(jesper.InvalidArgumentError, match="unsaved"):
            cache.open(f"{root}/a", "ab")
    with cache.open(f"{root}/a", "ab") as second_file:
        second_file.write(b"2")
    assert client.get(f"{root}/a").value == b"12"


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


@pytest.mark.parametrize("protocol", ["simplecache", "filecache", "blockcache"])
@pytest.mark.parametrize("name", ["existing", "new"])
def test_no_change_precedes_an_earlier_write_of_a_cache_transaction(root, tmp_path, protocol, name):
    cache = fsspec.filesystem(protocol, fs=fsspec.filesystem("jesper", timeout=60))
    path, other_path, source = f"{root}/data/{name}", f"{root}/other", tmp_path / "source"
    values = {f"{root}/data/existing": b"old", other_path: b"other"}
    cache.fs.pipe(values)
    source.write_bytes(b"source")
    calls = [
        lambda: cache.mv(path, other_path),
        lambda: cache.mv(other_path, path),
        lambda: cache.cp(path, other_path),
        lambda: cache.cp(other_path, path),
        lambda: cache.cp(f"{root}/data", f"{root}/copy", recursive=True),
        lambda: cache.mv(f"{root}/data/*", f"{root}/copy/"),
        lambda: cache.put(str(source), path),
        lambda: cache.write_text(path, "text"),
        lambda: cache.fs.pipe(path.replace(":", "/"), b"direct"),
        lambda: cache.rm(path),
        lambda: cache.rm(path, recursive=True),
        lambda: cache.rm(f"{root}/data/*"),
        lambda: cache.rm(f"{root}/data", recursive=True),
    ]
    with cache.transaction:
        write_file(cache, path, b"draft")
        write_file(cache, path, b"final")
        for call in calls:
            with pytest.raises(jesper.InvalidArgumentError, match="only at its end"):
                call()
        cache.cp(other_path, f"{root}/unrelated")
        cache.rm(f"{root}/unrelated")
    assert cache.fs.cat(root, recursive=True) == values | {path: b"final"}
    cache.rm(path)


@pytest.mark.parametrize(("protocol", "is_target"), [("filecache", False), ("filecache", True), ("simplecache", True)])
def test_the_reads_of_a_cache_see_its_pending_files(client, root, tmp_path, protocol, is_target):
    cache = fsspec.filesystem(protocol, fs=fsspec.filesystem("jesper", timeout=60))
    first_path, second_path = f"{root}/data/a", f"{root}/data/nested/b"
    client.put(first_path, b"previous")
    with (cache.fs if is_target else cache).transaction:
        write_file(cache, first_path, b"1")
        write_file(cache, second_path, b"22")
        assert cache.read_text(first_path) == "1"
        assert cache.sizes([first_path, second_path]) == [1, 2]
        assert cache.isdir(f"{root}/data/nested")
        assert cache.ls(f"{root}/data", detail=False) == [first_path, f"{root}/data/nested"]
        assert cache.find(root) == [first_path, second_path]
        assert cache.glob(f"{root}/data/n*/*") == [second_path]
        assert [names for _, _, names in cache.walk(root)] == [[], ["a"], ["b"]]
        cache.get(f"{root}/data", str(tmp_path / "output"), recursive=True)
        assert [(tmp_path / "output" / name).read_text() for name in ["a", "nested/b"]] == ["1", "22"]
        assert cache.fs.cat(root, recursive=True) == {first_path: b"previous"}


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


def test_an_overlapping_append_through_another_spelling_is_refused(cache, root):
    with cache.open(f"{root}/a", "ab"), pytest.raises(jesper.InvalidArgumentError, match="unsaved"):
        cache.open(f"{root}/a".replace(":", "/"), "ab")


@pytest.mark.parametrize("method", ["cp", "cp_lists", "mv", "put", "pipe"])
def test_a_refused_transfer_changes_no_other_file(cache, root, tmp_path, method):
    source, output, local_directory = f"{root}/source/", f"{root}/output/", tmp_path / "source"
    values = {f"{source}a": b"new", f"{source}b": b"new", f"{output}a": b"old"}
    cache.fs.pipe(values)
    cache.fs.get(source, str(local_directory), recursive=True)
    # With `batch_size=1`, the transfer of `a` would end before that of `b` starts.
    run_transfer = {
        "cp": lambda: cache.cp(source, output, recursive=True),
        "cp_lists": lambda: cache.cp([f"{source}a", f"{source}b"], [f"{output}a", f"{output}b"]),
        "mv": lambda: cache.mv(source, output, recursive=True),
        "put": lambda: cache.put(f"{local_directory}/", output, recursive=True, batch_size=1),
        "pipe": lambda: cache.fs.pipe({f"{output}a": b"new", f"{output}b": b"new"}, batch_size=1),
    }[method]
    with cache.transaction:
        write_file(cache, f"{output}b", b"pending")
        with pytest.raises(jesper.InvalidArgumentError, match="only at its end"):
            run_transfer()
    assert cache.fs.cat(root, recursive=True) == values | {f"{output}b": b"pending"}
    with cache.transaction:
        write_file(cache, f"{output}c", b"unrelated")
        run_transfer()
    assert [cache.fs.cat(output + name) for name in "abc"] == [b"new", b"new", b"unrelated"]


def test_a_copy_inspects_no_unrelated_pending_file(cache, root, monkeypatch):
    cache.fs.pipe(f"{root}/source", b"value")
    with cache.transaction, monkeypatch.context() as patch:
        write_file(cache, f"{root}/pending", b"")
        inspected_files = []
        patch.setattr(type(cache.transaction.files[0]), "is_pending", property(inspected_files.append))
        cache.cp_file(f"{root}/source", f"{root}/copy")
        assert inspected_files == []


@pytest.mark.parametrize("has_transaction", [False, True])
def test_an_unmodified_file_keeps_the_cached_copy(cache, client, root, has_transaction):
    client.put(f"{root}/a", b"old")
    with cache.open(f"{root}/a") as reader:
        with cache.transaction if has_transaction else contextlib.nullcontext():
            cache.open(f"{root}/a", "r+b").close()
        assert os.path.exists(reader.name)


def test_a_listing_in_a_cache_transaction_has_each_file_once(cache, root):
    cache.fs.pipe({f"{root}/rewritten": b"old", f"{root}/unmodified": b"old"})
    with cache.transaction:
        cache.open(f"{root}/unmodified", "r+b").close()
        cache.open(f"{root}/discarded", "wb").discard()
        for name in ["rewritten", "directory/a", "directory/b"]:
            write_file(cache, f"{root}/{name}", b"value")
        entries = [(entry["name"], entry["size"]) for entry in cache.ls(root)]
        assert entries == [(f"{root}/directory", 0), (f"{root}/rewritten", 5), (f"{root}/unmodified", 3)]
        for path in [f"{root}/unmodified", f"{root}/directory/a"]:
            assert cache.ls(path, detail=False) == [path]
