"""The asyncio client."""

import asyncio
import gc
import io
import weakref

import pytest

import jesper


def test_concurrent_calls(root):
    async def run_calls():
        async with jesper.AsyncClient(timeout=60) as client:
            items = [(f"{root}/{index:04}", b"%d" % index) for index in range(5000)]
            addresses = [address for address, _ in items]
            results = await asyncio.gather(*(client.put(*item) for item in items))
            assert [saved.address for saved in results] == addresses
            assert [(result.address, result.value) for result in await client.get_many(addresses)] == items
            assert [info.address async for info in client.list(root)] == addresses
            attempts = [client.put(f"{root}/lock", b"", if_absent=True) for _ in range(20)]
            outcomes = [type(result) for result in await asyncio.gather(*attempts, return_exceptions=True)]
            assert (outcomes.count(jesper.Saved), outcomes.count(jesper.ConflictError)) == (1, 19)
            with pytest.raises(jesper.NotFoundError):
                await client.get(f"{root}/absent")

    asyncio.run(run_calls())


def test_streams(root, large_value, tmp_path):
    async def copy_value():
        client = jesper.AsyncClient(timeout=60)
        reader = asyncio.StreamReader()
        reader.feed_data(large_value)
        reader.feed_eof()
        await client.put_stream(f"{root}/a", io.BytesIO(large_value))
        for source in [client.get_stream(f"{root}/a"), reader]:
            await client.put_stream(f"{root}/b", source)
            await client.get_file(f"{root}/b", tmp_path / "output")
            assert (tmp_path / "output").read_bytes() == large_value

    asyncio.run(copy_value())


def test_a_cancelled_read_loses_no_item(client, root, large_value):
    async def read_with_cancellations():
        pieces, value = jesper.AsyncClient(timeout=60).get_stream(f"{root}/a"), b""
        while len(value) < len(large_value):
            for yield_count in range(1, 200):
                read = asyncio.ensure_future(anext(pieces, None))
                for _ in range(yield_count):
                    await asyncio.sleep(0)
                if not read.cancel():
                    if read.result() is None:
                        return value
                    value += read.result()
                    break
        return value

    client.put(f"{root}/a", large_value)
    assert asyncio.run(read_with_cancellations()) == large_value


def test_a_waiting_call_does_not_block_the_loop(paused_pool):
    client = jesper.AsyncClient(paused_pool.client_config, timeout=600)
    with pytest.raises(TimeoutError):
        asyncio.run(asyncio.wait_for(client.get("lab-00:raw/data/a"), 0.1))


def test_a_client_outlives_its_loops_and_retains_none(root):
    client, loops = jesper.AsyncClient(timeout=60), weakref.WeakSet()

    async def put_value():
        loops.add(asyncio.get_running_loop())
        return (await client.put(f"{root}/a", b"")).version

    assert [asyncio.run(put_value()) for _ in range(3)] == [1, 2, 3]
    gc.collect()
    assert not loops
