"""A read behind a cache returns the value that a read without it would return, or is refused with the alternative."""

import gzip
import io
import os
import pickle
import subprocess
import sys
import tarfile
import zipfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import fsspec
import pyarrow.fs
import pytest
import zarr
from conftest import start_pool
from fsspec.implementations.arrow import ArrowFSWrapper
from fsspec.implementations.cached import SimpleCacheFileSystem
from fsspec.implementations.dirfs import DirFileSystem

import jesper

OPTIONS = {"jesper": {"timeout": 60}}


class CustomLayer(fsspec.AbstractFileSystem):
    cachable = False


def read_file(opener):
    with opener as file:
        return file.read()


def read_file_list(cache, path):
    with fsspec.core.OpenFiles([fsspec.core.OpenFile(cache, path)], fs=cache) as files:
        return files[0].read()


READS = {
    "open": lambda cache, path: read_file(cache.open(path)),
    "open_files": read_file_list,
    "cat": lambda cache, path: cache.cat(path),
    "cat_recursive": lambda cache, path: (
        cache.cat(path.rpartition("/")[0], recursive=True).get(path) or cache.cat(path)
    ),
    "cat_ranges": lambda cache, path: cache.cat_ranges([path], [-3], [None], on_error="raise")[0],
    "coroutine": lambda cache, path: fsspec.asyn.sync(cache.loop, cache._cat_file, path),
    "read_text": lambda cache, path: cache.read_text(path).encode(),
    "head": lambda cache, path: cache.head(path),
}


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


def list_copies(cache):
    return [path for path in Path(cache.storage[-1]).rglob("*") if path.is_file()]


def create_archive(kind, value):
    output = io.BytesIO()
    if kind == "zip":
        with zipfile.ZipFile(output, "w") as archive:
            archive.writestr("member", value)
    else:
        with tarfile.open(fileobj=output, mode="w:gz") as archive:
            member = tarfile.TarInfo("member")
            member.size = len(value)
            archive.addfile(member, io.BytesIO(value))
    return output.getvalue()


@pytest.mark.parametrize("name", READS)
@pytest.mark.parametrize("has_instance", [False, True])
def test_a_read_sees_the_changes_of_other_clients(protocol, client, pool, root, tmp_path, name, has_instance):
    cache, path = create_cache(protocol, tmp_path), f"{root}/data/a"
    if has_instance:
        cache = fsspec.filesystem(protocol, fs=cache.fs, cache_storage=str(tmp_path))
    for value in [b"old", b"new"]:
        client.put(path, value)
        assert READS[name](cache, path) == value
    pool.run_command("put", "-", path, stdin=b"cli")
    assert READS[name](cache, path) == b"cli"
    assert [copy.read_bytes() for copy in list_copies(cache)] == [b"cli"]
    client.delete(path)
    with pytest.raises(FileNotFoundError):
        READS[name](cache, path)


@pytest.mark.parametrize("has_snapshot", [False, True])
def test_an_unchanged_value_is_downloaded_once(cache, client, root, namespace, large_value, monkeypatch, has_snapshot):
    client.put(f"{root}/a", large_value)
    if has_snapshot:
        client.create_snapshot(namespace, namespace=namespace)
        root += f"@{namespace}"
    assert cache.cat(f"{root}/a") == large_value
    monkeypatch.setattr(cache, "_open_reader", None)
    assert cache.cat(f"{root}/a".replace(":", "/")) == read_file(cache.open(f"{root}/a")) == large_value


def test_pools_with_equal_names_share_no_copy(protocol, pool, namespace, tmp_path):
    def read_values(pool, value):
        with jesper.Client(pool.client_config, timeout=60) as client:
            client.create_namespace(namespace, shared=True)
            client.put(f"lab-00:{namespace}/a", value)
            client.create_snapshot(namespace, namespace=namespace)
        cache = create_cache(protocol, tmp_path, config=str(pool.client_config))
        return [cache.cat(f"lab-00:{namespace}{suffix}/a") for suffix in ["", f"@{namespace}"]]

    with start_pool(tmp_path / "other-pool") as other_pool:
        assert read_values(pool, b"1") + read_values(other_pool, b"2") == [b"1", b"1", b"2", b"2"]


def test_an_outage_is_refused_although_a_copy_exists(cache, client, root, monkeypatch, paused_pool):
    client.put(f"{root}/a", b"old")
    assert cache.cat(f"{root}/a") == b"old"
    monkeypatch.setattr(cache, "_client", jesper.AsyncClient(paused_pool.client_config, timeout=0.2))
    for read in READS.values():
        with pytest.raises(jesper.UnavailableError):
            read(cache, f"{root}/a")


def test_a_local_failure_is_no_missing_file(cache, client, root):
    client.put(f"{root}/a", b"old")
    os.rmdir(cache.storage[-1])
    os.symlink("absent/directory", cache.storage[-1])
    with pytest.raises(jesper.JesperError, match="failed locally"):
        cache.cat(f"{root}/a")


def test_a_deleted_snapshot_is_not_served(cache, client, root, namespace):
    client.put(f"{root}/a", b"old")
    client.create_snapshot(namespace, namespace=namespace)
    assert cache.cat(f"{root}@{namespace}/a") == b"old"
    client.delete_snapshot(namespace)
    with pytest.raises(jesper.JesperError, match="cannot read snapshot"):
        cache.cat(f"{root}@{namespace}/a")


def test_a_read_only_directory_serves_only_current_copies(client, root, tmp_path):
    path, directories = f"{root}/a", [str(tmp_path / "c"), str(tmp_path / "writable")]
    client.put(path, b"old")
    create_cache("simplecache", tmp_path).cat(path)
    cache = fsspec.filesystem("simplecache", fs=fsspec.filesystem("jesper", timeout=60), cache_storage=directories)
    assert (cache.cat(path), list_copies(cache)) == (b"old", [])
    cache.pipe(path, b"new")
    assert cache.cat(path) == b"new"


def test_a_write_during_a_read_leaves_no_stale_copy(cache, client, root, monkeypatch):
    """The copy is named after the value that was downloaded, not after the one that was current before."""
    path, original = f"{root}/a", cache._open_reader

    def write_and_open(*arguments):
        client.put(path, b"second")
        reader = original(*arguments)
        client.put(path, b"third")
        return reader

    client.put(path, b"first")
    with monkeypatch.context() as patch:
        patch.setattr(cache, "_open_reader", write_and_open)
        assert cache.cat(path) == b"second"
    assert cache.cat(path) == b"third"


def test_concurrent_readers_see_every_confirmed_write(cache, client, root):
    path, confirmed = f"{root}/a", [0]

    def read_values():
        while (expected := confirmed[0]) is not None:
            assert int(cache.cat(path)) >= expected

    client.put(path, b"0")
    with ThreadPoolExecutor(4) as executor:
        readers = [executor.submit(read_values) for _ in range(4)]
        try:
            for value in range(1, 30):
                client.put(path, b"%d" % value)
                confirmed[0] = value
        finally:
            confirmed[0] = None
        for reader in readers:
            reader.result()


@pytest.mark.parametrize(("kind", "name"), [("zip", "a.zip"), ("tar", "a.tar.gz")])
def test_a_cached_archive_is_current(protocol, client, root, kind, name):
    for value in [b"old", b"new"]:
        client.put(f"{root}/{name}", create_archive(kind, value))
        assert read_file(fsspec.open(f"{kind}://member::{protocol}::jesper://{root}/{name}", **OPTIONS)) == value


@pytest.mark.parametrize("protocol", ["simplecache", "filecache", "blockcache"])
def test_a_cache_above_another_layer_is_refused(protocol, client, root):
    client.put_many([(f"{root}/a.zip", create_archive("zip", b"")), (f"{root}/a.tar.gz", create_archive("tar", b""))])
    target = fsspec.filesystem("jesper", timeout=60)
    for chain in ["zip://member::jesper://{}/a.zip", "tar://member::simplecache::jesper://{}/a.tar.gz"]:
        with pytest.raises(jesper.InvalidArgumentError, match="simplecache::jesper://"):
            fsspec.open(f"{protocol}::{chain.format(root)}", **OPTIONS)
    arrow_target, custom_layer = pyarrow.fs.PyFileSystem(pyarrow.fs.FSSpecHandler(target)), CustomLayer()
    custom_layer.backend = target
    for layer in [
        DirFileSystem(root, target),
        ArrowFSWrapper(arrow_target),
        ArrowFSWrapper(pyarrow.fs.SubTreeFileSystem(root, arrow_target)),
        custom_layer,
        fsspec.filesystem("zip", fo=f"jesper://{root}/a.zip", target_options={"timeout": 60}),
        fsspec.filesystem("zip", fo=client.open_reader(f"{root}/a.zip")),
        fsspec.filesystem("zip", fo=fsspec.filesystem("simplecache", fs=target).open(f"{root}/a.zip")),
        fsspec.filesystem("tar", fo=target.open(f"{root}/a.tar.gz")),
    ]:
        with pytest.raises(jesper.InvalidArgumentError, match="simplecache::jesper://"):
            fsspec.filesystem(protocol, fs=layer)


@pytest.mark.parametrize("protocol", ["blockcache", "cached"])
def test_a_block_cache_is_refused(protocol, root):
    with pytest.raises(jesper.InvalidArgumentError, match="use simplecache::"):
        fsspec.open(f"{protocol}::jesper://{root}/a")
    with pytest.raises(jesper.InvalidArgumentError, match="use simplecache::"):
        fsspec.filesystem(protocol, fs=fsspec.filesystem("jesper"))


def test_a_subclass_of_a_cache_is_refused():
    class DecodingCache(SimpleCacheFileSystem):
        def cat_file(self, path):
            return super().cat_file(path).decode()

    with pytest.raises(jesper.InvalidArgumentError, match="DecodingCache cannot cache a pool; use simplecache::"):
        DecodingCache(fs=fsspec.filesystem("jesper"))


def test_the_cache_of_another_protocol_is_unchanged(root, tmp_path):
    fsspec.get_filesystem_class("jesper")
    cache = fsspec.filesystem("simplecache", target_protocol="memory", cache_storage=str(tmp_path), snapshot="a")
    assert type(cache) is SimpleCacheFileSystem
    assert cache is pickle.loads(pickle.dumps(cache))
    for value in [b"old", b"new"]:
        cache.fs.pipe(f"/{root}", value)
        assert cache.cat(f"/{root}") == b"old"


def test_zarr_keeps_earlier_writes(protocol, root):
    url = f"jesper://{root}/array"
    array = zarr.create_array(f"{protocol}::{url}", shape=(4,), chunks=(4,), dtype="i4", storage_options=OPTIONS)
    for index in range(4):
        array[index] = index + 1
    assert zarr.open_array(url, storage_options=OPTIONS)[:].tolist() == [1, 2, 3, 4]
    store = zarr.storage.FsspecStore.from_mapper(fsspec.get_mapper(f"{protocol}::{url}", **OPTIONS))
    assert zarr.open_array(store)[:].tolist() == [1, 2, 3, 4]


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


def test_open_local_returns_the_current_copy(protocol, client, root):
    client.put_many([(f"{root}/first/a.csv", b"old"), (f"{root}/second/a.csv", b"other")])
    options = OPTIONS | {protocol: {"same_names": True}}
    for value in [b"old", b"new"]:
        client.put(f"{root}/first/a.csv", value)
        paths = fsspec.open_local(f"{protocol}::jesper://{root}/*/a.csv", **options)
        assert [(Path(path).name, Path(path).read_bytes()) for path in paths] == [("a.csv", value), ("a.csv", b"other")]


def test_a_cache_decompresses_its_copies(protocol, cache, client, root):
    options = {"fs": cache.fs, "cache_storage": cache.storage, "compression": "infer"}
    for value in [b"old", b"new"]:
        client.put(f"{root}/a.gz", compressed := gzip.compress(value))
        assert fsspec.filesystem(protocol, **options).cat(f"{root}/a.gz") == value
        assert cache.cat(f"{root}/a.gz") == compressed


def test_the_copies_can_be_removed(cache, client, root):
    client.put_many((f"{root}/{key}", b"12") for key in "ab")
    for remove_copies, expected_size in [
        (lambda: cache.clear_expired_cache(3600), 4),
        (lambda: cache.clear_expired_cache(-1), 0),
        (lambda: cache.pop_from_cache(f"{root}/a"), 2),
        (cache.clear_cache, 0),
    ]:
        cache.cat(f"{root}/*")
        remove_copies()
        assert cache.cache_size() == expected_size


@pytest.mark.parametrize("options", [{}, {"config": "client.toml"}])
def test_a_new_cache_uses_the_current_config(protocol, pool, tmp_path, monkeypatch, options):
    for lab in ["lab-00", "lab-01"]:
        if options:
            monkeypatch.chdir(pool.directory / lab)
        else:
            monkeypatch.setenv("JESPER_CONFIG", str(pool.directory / lab / "client.toml"))
        assert create_cache(protocol, tmp_path, **options).client.lab == lab


def test_the_first_cache_imports_the_package(protocol, client, root):
    program = f"""
import fsspec
fsspec.register_implementation("jesper", "jesper.filesystem.JesperFileSystem", clobber=True)
path, options = "{root}/a", dict(target_protocol="jesper", target_options=dict(timeout=60))
cache = fsspec.filesystem("{protocol}", **options)
assert cache is fsspec.filesystem("{protocol}", **options)
assert cache.cat(path) == b"old"
cache.fs.write_text(path, "new")
assert cache.cat(path) == b"new"
"""
    client.put(f"{root}/a", b"old")
    subprocess.run([sys.executable, "-c", program], check=True, timeout=300)


def test_get_keeps_a_directory_with_brackets(cache, client, root, tmp_path):
    client.put_many((f"{root}/run[1]/{key}", b"") for key in "ab")
    cache.get(f"{root}/run[1]", str(tmp_path), recursive=True)
    assert sorted(os.listdir(tmp_path / "run[1]")) == ["a", "b"]


def test_an_unpickled_cache_keeps_its_relative_config(protocol, pool, tmp_path, monkeypatch):
    monkeypatch.chdir(pool.directory / "lab-00")
    cache = create_cache(protocol, tmp_path, config="client.toml")
    monkeypatch.chdir(pool.directory / "lab-01")
    copy = pickle.loads(pickle.dumps(cache))
    assert (copy.client.lab, copy.storage) == ("lab-00", cache.storage)


def test_a_read_returns_no_copy_that_a_transaction_has_outdated(cache, client, root):
    client.put_many((f"{root}/{key}", b"old") for key in "ab")
    cache.cat(f"{root}/*")
    with cache.fs.transaction:
        cache.fs.pipe(f"{root}/a", b"new")
        cache.write_text(f"{root}/b", "new")
        for key in "ab":
            for name in READS.keys() - {"cat_recursive"}:
                with pytest.raises(jesper.InvalidArgumentError, match="only at its end"):
                    READS[name](cache, f"{root}/{key}")
    assert list(cache.cat(f"{root}/*").values()) == [b"new", b"new"]
