"""The change feed, authors and restorations."""

import asyncio
from datetime import datetime, timedelta

import pytest

import jesper


def describe_changes(changes):
    return [(info.key, info.version, info.state) for info in changes]


def test_a_cursor_resumes_after_the_processed_changes(pool, client, other_client, root, tmp_path):
    def start_watch():
        return other_client.watch(f"{root}/d/", cursor=tmp_path / "cursor", once=True)

    client.put_many((f"{root}/{key}", b"") for key in ["d/a", "d/b", "d/c", "e"])
    # The caller may crash while it processes the last change that it received.
    abandoned_watch = start_watch()
    assert [next(abandoned_watch) for _ in range(3)] == list(start_watch()) == list(client.list(f"{root}/d/"))
    client.put(f"{root}/d/a", b"")
    client.delete(f"{root}/d/b")
    assert describe_changes(start_watch()) == [("d/a", 2, "live"), ("d/b", 2, "deleted")]
    assert pool.read_rows("watch", f"{root}/d/", "--cursor", tmp_path / "cursor", "--once") == []
    with pytest.raises(jesper.InvalidArgumentError, match="another pool, owner or prefix"):
        next(client.watch(root, cursor=tmp_path / "cursor"))


def test_from_now_reports_exactly_the_later_writes(client, root):
    client.put(f"{root}/earlier", b"")
    changes = client.watch(root, from_now=True)
    client.put(f"{root}/later", b"")
    assert next(changes).key == "later"


def test_from_now_saves_its_start_and_no_unreceived_change(client, root, tmp_path):
    async def start_async_watch(**options):
        await jesper.AsyncClient(timeout=60).watch(root, **options)

    options = {"cursor": tmp_path / "cursor", "from_now": True}
    async_options = {**options, "cursor": tmp_path / "async-cursor"}
    for key in ["a", "b"]:
        client.watch(root, **options)
        asyncio.run(start_async_watch(**async_options))
        client.put(f"{root}/{key}", b"")
    for arguments in [options, async_options]:
        assert [info.key for info in client.watch(root, once=True, **arguments)] == ["a", "b"]


def test_an_asyncio_watch_survives_a_timeout(root):
    async def watch_changes():
        client = jesper.AsyncClient(timeout=60)
        await client.put(f"{root}/earlier", b"")
        changes = await client.watch(root, from_now=True)
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(anext(changes), 0.1)
        await client.put(f"{root}/later", b"")
        return await asyncio.wait_for(anext(changes), 60)

    assert asyncio.run(watch_changes()).key == "later"


def test_a_refused_watch_does_not_end_normally(paused_pool):
    with pytest.raises(jesper.UnavailableError):
        list(jesper.Client(paused_pool.client_config, timeout=0.2).watch("lab-00:raw", once=True))


def test_history_names_the_same_authors_as_the_command_line(pool, client, other_client, root):
    client.put(f"{root}/a", b"")
    client.delete(f"{root}/a")
    authors = [(info.author, info.author_name) for info in other_client.history(f"{root}/a")]
    assert authors == [(row["author"], row["author_name"]) for row in pool.read_rows("history", f"{root}/a")]
    assert all(key != name for key, name in authors)


def test_restore_undoes_a_put(client, root):
    address = f"{root}/a"
    client.put(address, b"right")
    with pytest.raises(jesper.NotFoundError):
        client.restore(address)
    client.put(address, b"wrong")
    assert client.restore(address, dry_run=True) == jesper.Restoration("a", "restored", 1, None)
    assert client.restore(address).saved.version == 3
    assert client.get(address).value == b"right"
    assert client.restore(address, version=2).source_version == 2
    with pytest.raises(jesper.JesperError, match="trust_dates=True"):
        client.restore(address, before=client.put(address, b"later").modified)
    assert client.get(address).value == b"later"
    with pytest.raises(TypeError, match="'before'"):
        client.restore(address, before=datetime.fromisoformat("2027-01-08T14:30"))


def test_restore_prefix_undoes_a_mass_delete(pool, client, other_client, root):
    addresses = [f"{root}/d/{key}" for key in "abc"]
    results = client.put_many((address, b"right") for address in addresses)
    before = max(saved.modified for saved in results) + timedelta(microseconds=1)
    client.delete_many(addresses[:2])
    client.put(f"{root}/d/new", b"")
    with pytest.raises(jesper.PermissionDeniedError):
        other_client.restore_prefix(f"{root}/d/")
    with pytest.raises(jesper.InvalidArgumentError, match="trust_dates needs before"):
        client.restore_prefix(f"{root}/d/", trust_dates=True)
    results = client.restore_prefix(f"{root}/d/", before=before, delete=True, trust_dates=True)
    assert [result.outcome for result in results] == ["restored", "restored", "unchanged", "deleted"]

    pool.run_command("rm", "--purge", addresses[0])
    client.delete(addresses[1])
    with pytest.raises(jesper.NotFoundError, match="purged"):
        client.restore_prefix(f"{root}/d/")
    assert client.get(addresses[1]).value == b"right"
