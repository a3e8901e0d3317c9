"""Keys with very many versions."""

import asyncio

import jesper

WRITER_COUNT = 2000


def write_versions(config, address, version_count):
    async def run_writers():
        async with jesper.AsyncClient(config, timeout=30) as client:
            indexes = iter(range(version_count))

            async def run_writer():
                for _ in indexes:
                    await client.put(address, b"12.5")

            await asyncio.gather(*(run_writer() for _ in range(WRITER_COUNT)))

    asyncio.run(run_writers())


def is_expired(client, address, version):
    try:
        client.get(address, version=version)
    except jesper.NotFoundError:
        return True
    except jesper.UnavailableError:
        pass
    return False
