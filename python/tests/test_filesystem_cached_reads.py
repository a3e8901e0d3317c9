"""A read behind a cache returns the selected value, and sees the changes of its process."""

import contextlib
import io
import os
import pickle
import subprocess
import sys
import zipfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import fsspec
import pytest
import zarr

import jesper


@pytest.fixture(params=["simplecache", "filecache"])
def protocol(request):
    return request.param


@pytest.fixture
def cache(protocol, tmp_path):
    return create_cache(protocol, tmp_path)


def create_cache(protocol, directory, **options):
    return fsspec.filesystem(
        protocol, target_protocol="jesper", target_options={"timeout": 60, **options}, cache_storage=f"{directory}/c"
    )


@pytest.mark.filterwarnings("ignore:.*asynchronous=True")
def test_zarr_keeps_earlier_writes(protocol, root):
    url, options = f"jesper://{root}/array", {"jesper": {"timeout": 60}}
    array = zarr.create_array(f"{protocol}::{url}", shape=(4,), chunks=(4,), dtype="i4", storage_options=options)
    for index in range(4):
        array[index] = index + 1
    assert zarr.open_array(url, storage_options=options)[:].tolist() == [1, 2, 3, 4]


@pytest.mark.parametrize("has_transaction", [False, True])
def test_a_change_removes_the_cached_copies(cache, client, root, has_transaction):
    for key in "abcd":
        client.put(f"{root}/{key}", key.encode())
    roots = [root, root.replace(":", "/")]
    cache.cat([f"{prefix}/{key}" for prefix in roots for key in "abcd"])
    with cache.fs.transaction if has_transaction else contextlib.nullcontext():
        cache.mv(f"{root}/a", f"{root}/b")
        cache.rm(f"{root}/c")
        cache.write_text(f"{root}/d", "new")
        if has_transaction:
            with pytest.raises(jesper.InvalidArgumentError):
                cache.cat(f"{root}/b")
    for prefix in roots:
        assert [cache.cat(f"{prefix}/{key}") for key in "bd"] == [b"a", b"new"]
        for key in "ac":
            with pytest.raises(FileNotFoundError):
                cache.cat(f"{prefix}/{key}")


@pytest.mark.parametrize("is_downloaded", [False, True])
def test_a_write_during_a_read_leaves_no_stale_copy(cache, client, root, monkeypatch, is_downloaded):
    path = f"{root}/a"
    client.put(path, b"old")
    owner, name = (type(cache), "_get_cached_file_before_open") if is_downloaded else (cache.fs, "get_file")
    original = getattr(owner, name)

    def download_and_write(*arguments, **options):
        result = original(*arguments, **options)
        cache.fs.pipe(path, b"new")
        return result

    with monkeypatch.context() as patch:
        patch.setattr(owner, name, download_and_write)
        assert cache.cat_file(path) in (b"old", b"new")
    assert cache.cat_file(path) == b"new"


def test_a_read_selects_its_version_or_snapshot(cache, protocol, client, root, namespace, tmp_path):
    path = f"{root}/a"
    client.put(path, b"old")
    client.create_snapshot(namespace, namespace=namespace)
    client.put(path, b"new")
    for _ in range(2):
        assert cache.cat(path, version=1) == cache.cat_file(path, version=1) == b"old"
        cache.get(path, tmp_path / "a", version=1)
        assert (tmp_path / "a").read_bytes() == b"old"
        assert cache.cat(path) == b"new"
        assert create_cache(protocol, tmp_path, snapshot=namespace).cat(path) == b"old"
    for prefix in ["", f"{protocol}::"]:
        with pytest.raises(jesper.InvalidArgumentError, match="version"):
            fsspec.open(f"{prefix}jesper://{path}", version=1).open()


@pytest.mark.parametrize("options", [{}, {"config": "client.toml"}])
def test_a_new_cache_uses_the_current_config(protocol, pool, tmp_path, monkeypatch, options):
    for lab in ["lab-00", "lab-01"]:
        if options:
            monkeypatch.chdir(pool.directory / lab)
        else:
            monkeypatch.setenv("JESPER_CONFIG", str(pool.directory / lab / "client.toml"))
        assert create_cache(protocol, tmp_path, **options).fs.client.lab == lab


def test_the_first_cache_imports_the_package(protocol, client, root):
    program = f"""
import fsspec
fsspec.register_implementation("jesper", "jesper.filesystem.JesperFileSystem", clobber=True)
path, options = "{root}/a", dict(target_protocol="jesper", target_options=dict(timeout=60))
cache = fsspec.filesystem("{protocol}", **options)
assert cache is fsspec.filesystem("{protocol}", **options)
assert cache.cat(path) == b"old"
cache.write_text(path, "new")
assert cache.cat(path) == b"new"
"""
    client.put(f"{root}/a", b"old")
    subprocess.run([sys.executable, "-c", program], check=True, timeout=300)


def test_get_keeps_a_directory_with_brackets(cache, client, root, tmp_path):
    client.put_many((f"{root}/run[1]/{key}", b"") for key in "ab")
    cache.get(f"{root}/run[1]", str(tmp_path), recursive=True)
    assert sorted(os.listdir(tmp_path / "run[1]")) == ["a", "b"]


@pytest.mark.parametrize("keys", [[], ["a"], ["sub/a", "sub/b"], ["a", "sub/b"]])
@pytest.mark.parametrize(("destination", "prefix"), [("n", "n"), ("n/", "n/d")])
def test_mv_with_maxdepth_keeps_relative_paths(client, root, keys, destination, prefix):
    filesystem = fsspec.filesystem("jesper", timeout=60)
    client.put_many((f"{root}/d/{key}", b"") for key in [*keys, "x/y/z"])
    filesystem.mv(f"{root}/d", f"{root}/{destination}", recursive=True, maxdepth=2)
    assert filesystem.find(root) == [f"{root}/d/x/y/z", *(f"{root}/{prefix}/{key}" for key in keys)]


@pytest.mark.parametrize(("action", "expected"), [("forward", b"old"), ("close", b"new"), ("omit", b"new")])
def test_a_forwarded_exception_discards_a_text_file(client, root, action, expected):
    class FileProxy(contextlib.AbstractContextManager):
        def __exit__(self, *details):
            if action == "forward":
                file.__exit__(*details)
            elif action == "omit":
                file.__exit__(None, None, None)
            else:
                file.close()

    client.put(f"{root}/a", b"old")
    file = io.TextIOWrapper(client.open_writer(f"{root}/a"))
    with pytest.raises(ZeroDivisionError), FileProxy():
        file.write("new")
        raise ZeroDivisionError
    assert client.get(f"{root}/a").value == expected


def test_a_cache_reads_an_archive_in_a_pool(client, root):
    with client.open_writer(f"{root}/archive") as file, zipfile.ZipFile(file, "w") as archive:
        archive.writestr("member", root)
    with fsspec.open(f"simplecache::zip://member::jesper://{root}/archive", jesper={"timeout": 60}) as file:
        assert file.read() == root.encode()


def test_an_unpickled_cache_keeps_its_relative_config(protocol, pool, tmp_path, monkeypatch):
    monkeypatch.chdir(pool.directory / "lab-00")
    fsspec.get_filesystem_class("jesper")
    cache = create_cache(protocol, tmp_path, config="client.toml")
    monkeypatch.chdir(pool.directory / "lab-01")
    assert pickle.loads(pickle.dumps(cache)).fs.client.lab == "lab-00"


def test_a_change_removes_no_other_file_with_the_same_name(protocol, root, tmp_path):
    target = fsspec.filesystem("jesper", timeout=60)
    cache = fsspec.filesystem(protocol, fs=target, cache_storage=str(tmp_path), same_names=True)
    target.pipe(f"{root}/input/data", b"old")
    assert cache.cat(f"{root}/input/data") == b"old"
    (tmp_path / "notes").write_bytes(b"local")
    target.pipe({f"{root}/output/data": b"", f"{root}/notes": b""})
    assert [(tmp_path / name).read_bytes() for name in ["data", "notes"]] == [b"old", b"local"]
    target.pipe(f"{root}/input/data", b"new")
    assert cache.cat(f"{root}/input/data") == b"new"


def test_an_upload_keeps_its_source_in_the_cache(cache, client, root):
    path = f"{root}/a"
    client.put(path, b"old")
    with cache.open(path) as file:
        local_path = Path(file.name)
    local_path.write_bytes(b"edited")
    with pytest.raises(FileExistsError):
        cache.fs.put_file(local_path, path, mode="create")
    cache.fs.put_file(local_path, path)
    assert local_path.read_bytes() == client.get(path).value == b"edited"


def test_a_cached_write_replaces_the_copy_atomically(cache, client, root, monkeypatch):
    path, removed_paths = f"{root}/a", []
    client.put(path, b"old")
    with cache.open(path) as reader, monkeypatch.context() as patch:
        patch.setattr(os, "remove", removed_paths.append)
        with cache.open(path, "wb") as writer:
            writer.write(b"new")
    assert reader.name not in removed_paths
    assert cache.cat(path) == b"new"


@pytest.mark.parametrize("has_file_list", [False, True])
def test_a_read_ignores_the_outdated_download_of_another_read(cache, client, root, monkeypatch, has_file_list):
    path, results = f"{root}/a", []
    client.put(path, b"old")
    original_get = cache.fs.get

    def download_and_write(*arguments, **options):
        original_get(*arguments, **options)
        cache.fs.pipe(path, b"new")

    class ReadingCallback(fsspec.Callback):
        def set_size(self, size):
            """`cat` calls this after it has moved its download into the cache."""
            opener = fsspec.core.OpenFile(cache, path)
            with fsspec.core.OpenFiles([opener], fs=cache) if has_file_list else opener as opened:
                file = opened[0] if has_file_list else opened
                results.append((file.read(), os.path.dirname(file.name)))

    monkeypatch.setattr(cache.fs, "get", download_and_write)
    cache.cat(path, callback=ReadingCallback())
    assert results == [(b"new", cache.storage[-1])]


def test_a_removed_copy_in_a_relative_directory_is_no_missing_key(client, root, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    cache, path = create_cache("simplecache", "relative"), f"{root}/a"
    client.put(path, b"old")
    local_type = fsspec.get_filesystem_class("file")
    original = local_type.cat_ranges

    def write_and_read(*arguments, **options):
        cache.fs.pipe(path, b"new")
        return original(*arguments, **options)

    assert cache.cat(path) == b"old"
    monkeypatch.setattr(local_type, "cat_ranges", write_and_read)
    assert cache.cat_ranges([path], [0], [2]) == [b"ne"]


def test_an_async_read_returns_no_copy_that_a_transaction_has_outdated(cache, client, root):
    path = f"{root}/a"
    client.put(path, b"old")
    assert cache.cat(path) == b"old"
    with cache.fs.transaction:
        cache.fs.pipe(path, b"new")
        with pytest.raises(jesper.InvalidArgumentError):
            fsspec.asyn.sync(cache.fs.loop, cache._cat_file, path)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="journal/bugs/write-leaves-cached-copies.md")
def test_a_write_outdates_the_copy_in_a_read_only_directory(client, root, tmp_path):
    path, directories = f"{root}/a", [str(tmp_path / "read-only"), str(tmp_path / "writable")]
    client.put(path, b"old")
    create_cache("simplecache", tmp_path).cat(path)
    os.rename(tmp_path / "c", directories[0])
    cache = fsspec.filesystem("simplecache", fs=fsspec.filesystem("jesper", timeout=60), cache_storage=directories)
    cache.pipe(path, b"new")
    assert cache.cat(path) == b"new"


@pytest.mark.parametrize("method", ["write_bytes", "pipe", "rm"])
def test_a_change_during_a_cached_commit_leaves_no_stale_copy(cache, client, root, monkeypatch, method):
    path, original_replace, values = f"{root}/a", os.replace, []
    expected = None if method == "rm" else b"later"

    def read_value():
        with contextlib.suppress(FileNotFoundError):
            return cache.cat_file(path)

    def change_key():
        if method == "write_bytes":
            with cache.open(path, "wb") as file:
                file.write(expected)
        elif method == "pipe":
            cache.fs.pipe(path, expected)
        else:
            cache.rm(path)

    def change_key_and_replace(source, destination):
        monkeypatch.setattr(os, "replace", original_replace)
        assert client.get(path).value == b"earlier"
        with ThreadPoolExecutor() as executor:
            executor.submit(change_key).result()
            original_replace(source, destination)
            values.append(executor.submit(read_value).result())
        # That read can have replaced the copy, so the test restores the outdated one.
        Path(destination).write_bytes(b"earlier")

    client.put(path, b"old")
    assert read_value() == b"old"
    with cache.open(path, "wb") as file:
        file.write(b"earlier")
        monkeypatch.setattr(os, "replace", change_key_and_replace)
    assert [*values, read_value()] == [expected, expected]


def test_a_cache_returns_the_last_write_of_concurrent_threads(cache, client, root):
    def write_value(path, value):
        with cache.open(path, "wb") as file:
            file.write(value)

    with ThreadPoolExecutor(4) as executor:
        for index in range(20):
            path = f"{root}/{index}"
            list(executor.map(write_value, [path] * 4, [b"a", b"b", b"c", b"d"]))
            assert cache.cat(path) == client.get(path).value
