"""`OWNER:NAMESPACE@SNAPSHOT/KEY` in the client's calls."""

import pickle

import fsspec
import pytest

import jesper


def test_reads_use_the_snapshot_and_writes_are_refused(client, other_client, namespace, root, tmp_path):
    client.put_many([(f"{root}/{key}", b"cited") for key in ["d/a", "d/e/b", "other"]])
    snapshot = client.create_snapshot(namespace, namespace=namespace, prefix="d")
    assert (snapshot.prefix, snapshot.record_count) == ("d/", 2)
    client.put(f"{root}/d/a", b"corrected")
    cited = f"{root}@{namespace}"

    infos = pickle.loads(pickle.dumps(list(other_client.list(cited))))
    assert [info.address for info in infos] == [f"{cited}/d/a", f"{cited}/d/e/b"]
    results = other_client.get_many([infos[0].address, f"{root}/d/a"])
    assert [(result.address, result.value) for result in results] == [
        (f"{cited}/d/a", b"cited"),
        (f"{root}/d/a", b"corrected"),
    ]
    assert other_client.list_directory(f"{cited}/d/") == jesper.Directory(infos[:1], ["d/e/"])
    assert other_client.stat(f"{cited}/d/a") == infos[0]
    assert b"".join(other_client.get_stream(f"{cited}/d/a")) == b"cited"
    other_client.get_file(f"{cited}/d/a", tmp_path / "a", snapshot=namespace)
    assert (tmp_path / "a").read_bytes() == b"cited"
    assert fsspec.filesystem("jesper").cat(f"{cited}/d/a") == b"cited"
    with pytest.raises(jesper.NotFoundError):
        client.get(f"{cited}/other")

    for call in [
        lambda: client.put(f"{cited}/d/a", b""),
        lambda: client.delete_many([f"{cited}/d/a"]),
        lambda: client.history(f"{cited}/d/a"),
        lambda: client.get(f"{cited}/d/a", snapshot="other"),
        lambda: client.get(f"{cited}/d/a", version=2),
    ]:
        with pytest.raises(jesper.InvalidArgumentError, match="snapshot"):
            call()
    assert client.get(f"{root}/d/a").value == b"corrected"
