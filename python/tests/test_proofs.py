"""Proof files and snapshots."""

import pytest

import jesper


def corrupt_file(path, marker):
    contents = path.read_bytes()
    assert marker in contents
    path.write_bytes(contents.replace(marker, marker.upper()))


def test_proof_files_verify_here_and_on_the_command_line(pool, client, root, tmp_path):
    path = tmp_path / "proof"

    def verify_file(**options):
        proof = jesper.verify_proof(path, pool.pool_config, **options)
        assert pool.read_rows("verify", path, "--pool", pool.pool_config)[0]["kind"] == proof.kind
        assert not proof.covers(f"{root}/a".replace("lab-00", "lab-01"))
        covered_keys = "".join(key for key in "abc" if proof.covers(f"{root}/{key}"))
        return proof.kind, [(info.key, info.version) for info in proof.objects], covered_keys

    client.put(f"{root}/a", b"first value", receipt=path)
    assert verify_file(value=b"first value") == ("storage_receipt", [("a", 1)], "a")
    client.put(f"{root}/a", b"second value")
    client.history(f"{root}/a", proof=path)
    assert verify_file() == ("record", [("a", 1), ("a", 2)], "a")
    list(client.list(root, end="c", proof=path))
    assert verify_file() == ("range", [("a", 2)], "ab")
    with pytest.raises(jesper.NotFoundError):
        client.get(f"{root}/b", proof=path)
    assert verify_file() == ("absence", [], "b")
    with pytest.raises(jesper.VerificationError):
        verify_file(value=b"")

    client.get(f"{root}/a", version=1, proof=path)
    assert verify_file(value=b"first value")[0] == "record"
    with pytest.raises(jesper.VerificationError):
        verify_file(value=b"second value")
    corrupt_file(path, b"first value")
    with pytest.raises(jesper.VerificationError):
        verify_file()


def test_a_raised_min_version_does_not_hide_a_live_key(pool, client, root, tmp_path):
    path = tmp_path / "proof"
    client.put(f"{root}/a", b"value")
    client.get(f"{root}/a", proof=path)
    # The last field of the file is the optional `min_version`.
    contents = path.read_bytes()
    assert contents.endswith(b"\0")
    path.write_bytes(contents[:-1] + b"\1" + (99).to_bytes(8, "little"))
    proof = jesper.verify_proof(path, pool.pool_config)
    assert [(info.key, info.version) for info in proof.objects] == [("a", 1)]
    assert not proof.follows_possible_loss


def test_a_snapshot_keeps_its_state(client, other_client, namespace, root):
    client.put_many((f"{root}/{key}", b"old") for key in ["a", "d/b"])
    snapshot = client.create_snapshot(namespace, namespace=namespace)
    client.put_many((f"{root}/{key}", b"new") for key in "ac")
    client.delete(f"{root}/d/b")

    assert (snapshot.record_count, snapshot.byte_count) == (2, 6)
    assert snapshot.root in [entry.root for entry in other_client.list_snapshots("lab-00")]
    assert [info.key for info in other_client.list(root, snapshot=snapshot.name)] == ["a", "d/b"]
    assert client.list_directory(root, snapshot=snapshot.name).prefixes == ["d/"]
    assert client.stat(f"{root}/a", snapshot=snapshot.name).version == 1
    first, second, absent = client.get_many([f"{root}/a", f"{root}/d/b", f"{root}/c"], snapshot=snapshot.name)
    assert (first.value, second.value, absent.state) == (b"old", b"old", "absent")
    client.delete_snapshot(snapshot.name)
    with pytest.raises(jesper.NotFoundError, match="snapshot"):
        client.get_many([f"{root}/a"], snapshot=snapshot.name)


def test_an_export_verifies_offline(pool, client, namespace, root, large_value, tmp_path):
    path = tmp_path / "export"
    client.put_many([(f"{root}/small", b"small value"), (f"{root}/large", large_value)])
    snapshot = client.create_snapshot(namespace, namespace=namespace)
    export = client.export_snapshot(snapshot.name, path)
    assert jesper.verify_export(path, pool.pool_config, root=snapshot.root) == export
    assert pool.read_rows("verify", path, "--pool", pool.pool_config)[0]["root"] == snapshot.root
    with pytest.raises(jesper.VerificationError, match="root"):
        jesper.verify_export(path, pool.pool_config, root="00" * 32)
    corrupt_file(path, b"small value")
    with pytest.raises(jesper.VerificationError):
        jesper.verify_export(path, pool.pool_config)
