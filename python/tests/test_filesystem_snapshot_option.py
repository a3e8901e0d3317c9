"""A path or a storage option selects a snapshot. A call or another layer refuses it, and never uses the current value."""

import io
import tarfile
import zipfile

import fsspec
import pandas
import pytest
import zarr

import jesper

PROTOCOLS = ["jesper", "simplecache", "filecache"]
# Each call receives the file system, a directory with the file `a`, a local path and the options.
READS = {
    "cat": lambda filesystem, root, _, **options: filesystem.cat(f"{root}/a", **options),
    "cat_omit": lambda filesystem, root, _, **options: filesystem.cat([f"{root}/a"], on_error="omit", **options),
    "cat_file": lambda filesystem, root, _, **options: filesystem.cat_file(f"{root}/a", **options),
    "cat_ranges": lambda filesystem, root, _, **options: filesystem.cat_ranges([f"{root}/a"], [0], [3], **options),
    "open": lambda filesystem, root, _, **options: filesystem.open(f"{root}/a", **options).read(),
    "read_text": lambda filesystem, root, _, **options: filesystem.read_text(f"{root}/a", **options),
    "info": lambda filesystem, root, _, **options: filesystem.info(f"{root}/a", **options),
    "exists": lambda filesystem, root, _, **options: filesystem.exists(f"{root}/a", **options),
    "lexists": lambda filesystem, root, _, **options: filesystem.lexists(f"{root}/a", **options),
    "ls": lambda filesystem, root, _, **options: filesystem.ls(root, **options),
    "find": lambda filesystem, root, _, **options: filesystem.find(root, **options),
    "glob": lambda filesystem, root, _, **options: filesystem.glob(f"{root}/*", **options),
    "walk": lambda filesystem, root, _, **options: list(filesystem.walk(root, **options)),
    "du": lambda filesystem, root, _, **options: filesystem.du(root, **options),
    "get": lambda filesystem, root, local_path, **options: filesystem.get(f"{root}/a", local_path, **options),
    "get_file": lambda filesystem, root, local_path, **options: filesystem.get_file(f"{root}/a", local_path, **options),
}
WRITES = {
    "copy": lambda filesystem, root, _, **options: filesystem.copy(f"{root}/a", f"{root}/b", **options),
    "cp_file": lambda filesystem, root, _, **options: filesystem.cp_file(f"{root}/a", f"{root}/b", **options),
    "mv": lambda filesystem, root, _, **options: filesystem.mv(f"{root}/a", f"{root}/b", **options),
    "rm": lambda filesystem, root, _, **options: filesystem.rm(f"{root}/a", **options),
    "rm_file": lambda filesystem, root, _, **options: filesystem.rm_file(f"{root}/a", **options),
    "pipe": lambda filesystem, root, _, **options: filesystem.pipe(f"{root}/a", b"", **options),
    "put": lambda filesystem, root, _, **options: filesystem.put(__file__, f"{root}/a", **options),
    "write_text": lambda filesystem, root, _, **options: filesystem.write_text(f"{root}/a", "", **options),
}


@pytest.fixture
def snapshot(client, root, namespace):
    client.put(f"{root}/a", b"old")
    client.create_snapshot(namespace, namespace=namespace)
    client.put(f"{root}/a", b"newer")
    return namespace


def create_filesystem(protocol, **options):
    target = fsspec.filesystem("jesper", timeout=60, **options)
    return target if protocol == "jesper" else fsspec.filesystem(protocol, fs=target, skip_instance_cache=True)


def is_refused(call, *arguments, **options):
    """`cat_ranges` returns its exceptions."""
    try:
        result = call(*arguments, **options)
    except jesper.InvalidArgumentError as error:
        result = [error]
    return isinstance(result, list) and isinstance(result[0], jesper.InvalidArgumentError) and "snapshot" in str(result)


@pytest.mark.parametrize("protocol", PROTOCOLS)
def test_a_call_refuses_another_snapshot(protocol, client, root, snapshot, tmp_path):
    filesystem = create_filesystem(protocol)
    assert filesystem.cat(f"{root}/a", snapshot=None) == b"newer"
    arguments = filesystem, root, str(tmp_path / "a")
    assert [name for name, call in READS.items() if not is_refused(call, *arguments, snapshot=snapshot)] == []
    assert [name for name, call in WRITES.items() if not is_refused(call, *arguments, snapshot=snapshot)] == []
    assert [(info.key, info.version) for info in client.list(f"{root}/")] == [("a", 2)]


@pytest.mark.parametrize("protocol", PROTOCOLS)
def test_a_read_accepts_the_snapshot_of_its_file_system(protocol, root, snapshot, tmp_path):
    filesystem = create_filesystem(protocol, snapshot=snapshot)
    arguments = filesystem, root, str(tmp_path / "a")
    for name, call in READS.items():
        assert call(*arguments, snapshot=snapshot) == call(*arguments), name
    assert filesystem.cat(f"{root}/a", snapshot=snapshot) == b"old"
    assert is_refused(filesystem.cat, f"{root}/a", snapshot="other")


@pytest.mark.parametrize("prefix", ["simplecache", "filecache", "simplecache::filecache"])
def test_a_cache_refuses_a_snapshot_that_its_target_lacks(prefix, root, snapshot):
    url = f"{prefix}::jesper://{root}/a"
    for create_object in [fsspec.open, fsspec.open_files, fsspec.url_to_fs]:
        assert is_refused(create_object, url, snapshot=snapshot)
    for options in [{}, {"snapshot": snapshot}]:
        with fsspec.open(url, jesper={"snapshot": snapshot, "timeout": 60}, **options) as file:
            assert file.read() == b"old"


@pytest.mark.parametrize(
    "chain", ["zip://a::{}/a.zip", "tar://a::{}/a.tar", "zip://a::simplecache::{}/a.zip", "dir://a::{}"]
)
def test_no_chain_ignores_an_option(client, pool, root, namespace, chain):
    def save_archives(value):
        with client.open_writer(f"{root}/a.zip") as file, zipfile.ZipFile(file, "w") as archive:
            archive.writestr("a", value)
        with client.open_writer(f"{root}/a.tar") as file, tarfile.open(fileobj=file, mode="w") as archive:
            member = tarfile.TarInfo("a")
            member.size = len(value)
            archive.addfile(member, io.BytesIO(value))
        client.put(f"{root}/a", value)

    def read_member(directory, jesper=(), **options):
        with fsspec.open(chain.format(f"jesper://{directory}"), jesper=dict(jesper, timeout=60), **options) as file:
            return file.read()

    save_archives(b"old")
    client.create_snapshot(namespace, namespace=namespace)
    save_archives(b"new")
    assert read_member(root) == read_member(root, config=pool.client_config) == b"new"
    assert read_member(f"{root}@{namespace}") == read_member(root, jesper={"snapshot": namespace}) == b"old"
    for name, value in {"snapshot": namespace, "version": 1, "config": pool.directory / "lab-01/client.toml"}.items():
        with pytest.raises(jesper.InvalidArgumentError, match=name):
            read_member(root, **{name: value})


@pytest.mark.parametrize("protocol", PROTOCOLS)
@pytest.mark.parametrize("separator", ":/")
def test_a_path_selects_a_snapshot(protocol, separator, client, root, snapshot, tmp_path):
    client.put(f"{root}/later", b"")
    filesystem, view, local_path = create_filesystem(protocol), create_filesystem("jesper", snapshot=snapshot), tmp_path
    root = root.replace(":", separator)
    for name, call in READS.items():
        actual = call(filesystem, f"{root}@{snapshot}", str(local_path / "actual"))
        assert repr(actual).replace(f"@{snapshot}", "") == repr(call(view, root, str(local_path / "expected"))), name
    assert (local_path / "actual").read_bytes() == b"old"
    assert filesystem.cat(f"{root}@{snapshot}", recursive=True) == {f"{root}@{snapshot}/a": b"old"}
    assert not filesystem.exists(f"{root}@{snapshot}/later")
    for call in WRITES.values():
        with pytest.raises(jesper.PermissionDeniedError, match="read-only"):
            call(filesystem, f"{root}@{snapshot}", None)
    with pytest.raises(jesper.PermissionDeniedError, match="read-only"):
        filesystem.mv(f"{root}@{snapshot}/a", f"{root}/moved")
    assert [(info.key, info.version) for info in client.list(root.replace("/", ":"))] == [("a", 2), ("later", 1)]


def test_a_copy_from_a_snapshot_restores_a_value(client, pool, root, snapshot):
    filesystem = create_filesystem("jesper")
    with filesystem.transaction:
        filesystem.rm(f"{root}/a")
        assert filesystem.cat(f"{root}@{snapshot}/a") == b"old"
        filesystem.copy(f"{root}@{snapshot}/", f"{root}/", recursive=True)
    assert client.get(f"{root}/a").value == b"old"
    pool.run_command("rm", "--purge", f"{root}/a")
    with pytest.raises(jesper.JesperError, match="cannot read snapshot"):
        filesystem.copy(f"{root}@{snapshot}/", f"{root}/", recursive=True)


@pytest.mark.parametrize("method", ["exists", "isfile", "isdir", "ls", "glob", "cat"])
def test_an_unusable_snapshot_is_no_missing_file(root, snapshot, method):
    call = getattr(create_filesystem("jesper"), method)
    for directory in [f"{root}@absent", f"{root}@", f"{root}@{snapshot[:-1]}*", f"lab-00:*@{snapshot}"]:
        with pytest.raises(jesper.JesperError) as raised:
            call(f"{directory}/a")
        assert not isinstance(raised.value, OSError)
    with pytest.raises(jesper.InvalidArgumentError, match="another snapshot"):
        getattr(create_filesystem("jesper", snapshot="other"), method)(f"{root}@{snapshot}/a")


def test_libraries_read_a_snapshot_in_the_url(client, root, namespace):
    def save_data(value):
        pandas.DataFrame({"value": [value]}).to_parquet(f"jesper://{root}/a@b.parquet")
        zarr.create_array(f"jesper://{root}/array", shape=(1,), dtype="i4", overwrite=True)[:] = value

    save_data(1)
    client.create_snapshot(namespace, namespace=namespace)
    save_data(2)
    for url, expected in [(f"jesper://{root}@{namespace}", 1), (f"jesper://{root}", 2)]:
        assert list(pandas.read_parquet(f"{url}/a@b.parquet")["value"]) == [expected]
        assert list(zarr.open_array(f"{url}/array", mode="r")[:]) == [expected]
