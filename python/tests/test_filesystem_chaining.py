"""The file system's guarantees also hold behind the caching file systems of fsspec."""

import contextlib
import gzip
import json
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
    with pytest.warns(RuntimeWarning, match="not saved"), contextlib.suppress(TypeError):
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
