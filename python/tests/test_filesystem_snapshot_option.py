"""`snapshot` is a storage option of the file system. A call or a cache refuses it, and never uses the current value."""

import fsspec
import pytest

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
        # In fsspec, the `get` of a cache raises `TypeError` for any unknown keyword.
        if name != "get" or protocol == "jesper":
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
