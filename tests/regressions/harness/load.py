"""An open-loop load from one Python client."""

import asyncio
import collections
import itertools
import os
import random
import threading
import time

import jesper

Result = collections.namedtuple("Result", "started_at finished_at address error advice")


class Load:
    """Starts `rate` operations per second in an open loop, from one client with the default timeout."""

    def __init__(self, pool, rate, create_address=None, value_bytes=100, lab="lab-00", is_read=False):
        self.rate, self.results, self.is_ended = rate, [], False
        self.create_address = create_address or (lambda: f"lab-00:raw/{random.randrange(1 << 32):08x}")
        self.value, self.is_read = os.urandom(value_bytes), is_read
        self.thread = threading.Thread(
            target=asyncio.run, args=(self.run_load(pool.directory / lab / "client.toml"),), daemon=True
        )
        self.thread.start()

    async def run_operation(self, client):
        started_at, address, error, advice = time.monotonic(), self.create_address(), None, ""
        try:
            await (client.get(address) if self.is_read else client.put(address, self.value))
        except jesper.NotFoundError:
            pass
        except jesper.JesperError as exception:
            error, _, advice = str(exception).partition(". Next step: ")
        self.results.append(Result(started_at, time.monotonic(), address, error, advice))

    async def run_load(self, config):
        client, tasks, credit, checked_at = jesper.AsyncClient(config), set(), 0, time.monotonic()
        while not self.is_ended:
            await asyncio.sleep(0.005)
            now = time.monotonic()
            credit, checked_at = credit + min(now - checked_at, 0.1) * self.rate, now
            while credit >= 1:
                credit -= 1
                tasks.add(task := asyncio.create_task(self.run_operation(client)))
                task.add_done_callback(tasks.discard)
        await asyncio.gather(*tasks)

    def end_load(self):
        """Waits for the operations in flight."""
        self.is_ended = True
        self.thread.join()

    def list_results(self, start, end):
        return [result for result in list(self.results) if start <= result.started_at < end]

    def list_errors(self, start, end):
        return [result.error for result in self.list_results(start, end) if result.error]

    def get_latency_ms(self, start, end, quantile):
        latencies = sorted(
            result.finished_at - result.started_at for result in self.list_results(start, end) if not result.error
        )
        return round(1000 * latencies[int(quantile * (len(latencies) - 1))]) if latencies else None

    def get_longest_stall(self, start, end):
        """Returns the longest time between `start` and `end` in which no operation succeeded."""
        times = sorted(
            result.finished_at for result in list(self.results) if not result.error and start < result.finished_at < end
        )
        return round(max(later - earlier for earlier, later in itertools.pairwise([start, *times, end])), 1)
