"""Single objects, batches, listings and errors."""

import os
import pickle
from datetime import UTC, datetime, timedelta

import numpy
import pytest

import jesper


def test_values_round_trip_with_the_command_line(pool, client, other_client, root):
    saved = client.put(f"{root}/a", b"12.5", metadata={"unit": "K"})
    assert (saved.address, saved.version, saved.size) == (f"{root}/a", 1, 4)
    assert len(set(saved.receipts)) >= 3
    assert abs(saved.modified - datetime.now(UTC)) < timedelta(minutes=5)
    assert pool.run_command("get", f"{root}/a") == b"12.5"
    assert pool.read_rows("stat", f"{root}/a")[0]["counter"] == list(saved.counter)
    assert other_client.stat(f"{root}/a").metadata == {"unit": "K"}

    pool.run_command("put", "-", f"{root}/a", stdin=b"")
    result = other_client.get(f"{root}/a")
    assert (result.value, result.version, result.is_stale) == (b"", 2, False)
    assert other_client.get(f"{root}/a", version=1, allow_stale=True).value == b"12.5"


def test_any_buffer_is_a_value(client, root):
    array = numpy.arange(12.0).reshape(3, 4)
    for value in [bytearray(b"ab"), memoryview(b"abcd")[::2], array, array.T]:
        client.put(f"{root}/a", value)
        assert client.get(f"{root}/a").value == memoryview(value).tobytes()
    for value in ["text", 5, [1, 2], None, numpy.array([object()])]:
        with pytest.raises(TypeError):
            client.put(f"{root}/a", value)


def test_compare_and_set(client, root):
    assert client.put(f"{root}/a", b"1", if_version=0).version == 1
    assert client.put(f"{root}/a", b"2", if_version=1).version == 2
    for condition in [{"if_version": 0}, {"if_version": 1}, {"if_absent": True}]:
        with pytest.raises(jesper.ConflictError) as raised:
            client.put(f"{root}/a", b"3", **condition)
        assert pickle.loads(pickle.dumps(raised.value)).version == 2
    with pytest.raises(jesper.ConflictError):
        client.delete(f"{root}/a", if_version=1)
    assert client.get(f"{root}/a").value == b"2"


def test_history_and_missing_states(pool, client, root):
    def get_missing_state(call, **options):
        with pytest.raises(jesper.NotFoundError) as raised:
            call(f"{root}/a", **options)
        error = pickle.loads(pickle.dumps(raised.value))
        return error.state, error.version

    for call in [client.delete, client.get, client.stat, client.history]:
        assert get_missing_state(call) == ("absent", 0)
    client.put(f"{root}/a", b"1")
    assert client.delete(f"{root}/a").state == "deleted"
    for call in [client.delete, client.get, client.stat]:
        assert get_missing_state(call) == ("deleted", 2)
    assert [(info.version, info.state) for info in client.history(f"{root}/a")] == [(1, "live"), (2, "deleted")]
    assert [info.version for info in client.history(f"{root}/a", from_version=2)] == [2]
    pool.run_command("rm", "--purge", f"{root}/a")
    assert get_missing_state(client.get, version=1) == ("purged", 1)


def test_only_the_owner_writes_and_decrypts(client, other_client, private_root):
    address = f"{private_root}/a"
    other_client.create_namespace(private_root.partition(":")[2])
    client.put(address, b"secret")
    calls = [
        lambda: other_client.get(address),
        lambda: other_client.put(address, b""),
        lambda: other_client.put_many([(address, b"")]),
        lambda: other_client.put_file(address, __file__),
        lambda: other_client.put_stream(address, [b""]),
        lambda: other_client.delete(address),
        lambda: client.put("lab-00:_jobs/a", b""),
    ]
    for call in calls:
        with pytest.raises(jesper.PermissionDeniedError):
            call()
    assert client.get(address).value == b"secret"


def test_batches_return_one_result_per_item_in_order(client, root, large_value):
    items = [(f"{root}/{index * 7919 % 5000}", os.urandom(index % 100)) for index in range(5000)]
    items.append((f"{root}/large", large_value))
    addresses = [address for address, _ in items]
    assert [saved.address for saved in client.put_many(iter(items))] == addresses
    *results, absent = client.get_many([*addresses, f"{root}/absent"])
    assert [(result.address, result.value) for result in results] == items
    assert isinstance(absent, jesper.NotFoundError)
    with pytest.raises(jesper.NotFoundError):
        _ = absent.value
    assert [info.address for info in client.list(root)] == sorted(addresses)
    assert {saved.state for saved in client.delete_many(addresses)} == {"deleted"}
    assert list(client.list(root)) == client.put_many([]) == []


def test_a_batch_writes_one_address_in_order(client, root):
    results = client.put_many([f"{root}/a", bytes([index])] for index in range(20))
    assert [saved.version for saved in results] == list(range(1, 21))
    assert client.get(f"{root}/a").value == bytes([19])


def test_a_failed_item_is_raised_with_all_results(client, root):
    client.put(f"{root}/b", b"old")
    items = [(f"{root}/{key}", b"new") for key in "abc"]
    with pytest.raises(jesper.ConflictError) as raised:
        client.put_many(items, if_absent=True)
    results = pickle.loads(pickle.dumps(raised.value)).results
    assert [type(result) for result in results] == [jesper.Saved, jesper.ConflictError, jesper.Saved]
    results = client.put_many(items, if_absent=True, return_exceptions=True)
    assert [type(result) for result in results] == [jesper.ConflictError] * 3
    with pytest.raises(jesper.NotFoundError, match="namespace"):
        client.put_many([("lab-00:never-created/a", b"")])


def test_a_malformed_batch_has_no_effect(client, root):
    with pytest.raises(jesper.InvalidArgumentError, match="item 1"):
        client.put_many([(f"{root}/a", b""), ("raw/b", b"")])
    assert list(client.list(root)) == []


def test_listing_bounds_and_binary_keys(client, root):
    keys = ["a", "b/1", "b/2", "b/3", "b/ü", "b/\udcff", "c"]
    client.put_many((f"{root}/{key}", os.fsencode(key)) for key in keys)
    assert [info.key for info in client.list(f"{root}/b/")] == keys[1:-1]
    assert [info.key for info in client.list(f"{root}/b/", start="b/2", end="b/ü")] == ["b/2", "b/3"]
    assert [info.key for info in client.list(root, limit=2)] == keys[:2]
    assert list(client.list(root, start="c", end="a")) == list(client.list(root, limit=0)) == []
    assert [client.get(info.address).value for info in client.list(root)] == [os.fsencode(key) for key in keys]


def test_a_directory_listing_skips_large_subdirectories(client, root):
    keys = [f"d/{name}/{index}" for name in "ab" for index in range(600)] + ["d/a", "d/a.", "d/a0", "d/c/d/e", "d/z"]
    client.put_many((f"{root}/{key}", b"") for key in keys)
    directory = client.list_directory(f"{root}/d/")
    assert [info.key for info in directory.objects] == ["d/a", "d/a.", "d/a0", "d/z"]
    assert directory.prefixes == ["d/a/", "d/b/", "d/c/"]


def test_namespaces(client, other_client, namespace, root):
    assert (namespace, True) in [(entry.name, entry.is_shared) for entry in other_client.list_namespaces("lab-00")]
    client.put(f"{root}/a", b"")
    for call in [client.create_namespace, client.delete_namespace]:
        with pytest.raises(jesper.ConflictError):
            call(namespace)
    client.delete(f"{root}/a")
    client.delete_namespace(namespace)
    assert namespace not in [entry.name for entry in client.list_namespaces()]


def test_invalid_arguments(client, root, tmp_path, monkeypatch):
    closed_client = jesper.Client()
    closed_client.close()
    monkeypatch.delenv("JESPER_CONFIG")
    calls = {
        "OWNER:NAMESPACE/KEY": lambda: client.get("raw/a"),
        "no lab named": lambda: client.get("lab-99:raw/a"),
        "1024": lambda: client.put(f"{root}/{'k' * 1025}", b""),
        "is empty": lambda: client.put(root, b""),
        "if_absent": lambda: client.put(f"{root}/a", b"", if_version=1, if_absent=True),
        "metadata": lambda: client.put(f"{root}/a", b"", metadata={"a": "b" * 5000}),
        "versions start at 1": lambda: client.get(f"{root}/a", version=0),
        "snapshot": lambda: client.get(f"{root}/a", version=1, snapshot="s"),
        "timeout is NaN": lambda: jesper.Client("client.toml", timeout=float("nan")),
        "JESPER_CONFIG": jesper.Client,
        "closed": lambda: closed_client.get(f"{root}/a"),
    }
    for message, call in calls.items():
        with pytest.raises(jesper.InvalidArgumentError, match=message):
            call()
    with pytest.raises(jesper.ConfigError, match="absent.toml"):
        jesper.Client(tmp_path / "absent.toml")


def test_a_refusal_is_never_a_missing_key(paused_pool):
    client = jesper.Client(paused_pool.client_config, timeout=0.2)
    address = "lab-00:raw/data/a"
    listing = client.list("lab-00:raw/")
    calls = [
        lambda: client.get(address),
        lambda: client.get_many([address]),
        lambda: client.stat(address),
        lambda: client.history(address),
        lambda: client.delete(address),
        lambda: client.put(address, b""),
        lambda: next(listing),
        lambda: next(listing),
    ]
    for call in calls:
        with pytest.raises(jesper.UnavailableError) as raised:
            call()
        assert not isinstance(raised.value, OSError | LookupError)


def test_a_batch_stops_sending_during_an_outage(paused_pool):
    client = jesper.Client(paused_pool.client_config, timeout=0.2)
    results = client.get_many((f"lab-00:raw/{index}" for index in range(10_000)), return_exceptions=True)
    assert [type(result) for result in results] == [jesper.UnavailableError] * 10_000
    assert sum("earlier item" in str(result) for result in results) > 9000
