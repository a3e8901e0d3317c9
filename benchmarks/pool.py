"""A temporary development pool, and the commands and gateways that run against it."""

import contextlib
import json
import os
import signal
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

ACCESS_KEY = "benchmark-access-key"
SECRET_KEY = "benchmark-secret-key"

Command = list[str | Path]


@dataclass(frozen=True)
class Pool:
    binary: Path
    directory: Path

    def build_command(self, *arguments: str | Path) -> Command:
        return [self.binary, "--config", self.directory / "lab-00/client.toml", *arguments]

    def run_command(self, *arguments: str | Path) -> bytes:
        return subprocess.check_output(self.build_command(*arguments))

    @contextlib.contextmanager
    def start_gateway(self) -> Iterator[str]:
        """Yields the endpoint of a running S3 gateway."""
        command = self.build_command("--json", "s3", "serve", "--listen=127.0.0.1:0")
        environment = os.environ | {"JESPER_S3_ACCESS_KEY": ACCESS_KEY, "JESPER_S3_SECRET_KEY": SECRET_KEY}
        with subprocess.Popen(command, stdout=subprocess.PIPE, env=environment) as process:
            try:
                assert process.stdout
                yield json.loads(process.stdout.readline())["endpoint"]
            finally:
                process.terminate()


@contextlib.contextmanager
def start_pool(binary: Path, directory: Path, *layout: str) -> Iterator[Pool]:
    """Yields a pool with the `layout` options of `dev up` and the private namespace `data`."""
    # The nodes are detached, so SIGTERM must unwind to the clean-up below.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    pool = Pool(binary.resolve(), directory)
    pool.run_command("dev", "up", "--dir", directory, "--allow-native", "--detach", *layout)
    try:
        pool.run_command("namespace", "create", "data")
        yield pool
    finally:
        pool.run_command("dev", "down", "--dir", directory)


def write_random_file(path: Path, mib_count: int) -> None:
    with path.open("wb") as file:
        for _ in range(mib_count):
            file.write(os.urandom(1 << 20))
        os.fsync(file)
