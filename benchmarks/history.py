"""Measures long and trimmed histories in six labs. `jesper-bench` must lie beside the binary.

`depth` times reads of old versions, and puts during an expiry, behind --versions versions of one key.
`breadth` times puts while one pass expires --versions versions of many keys.
`overwrites` prints the quota, memory and disk use during overwrites under a short retention period.
`owner` times the peak mix of one owner with --records records, while retention expires what it overwrites.
"""

import argparse
import json
import random
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from statistics import fmean
from typing import Any

from pool import Command, Pool, start_pool

BREADTH_KEY_COUNT = 100
EXPIRED_COUNT = 100
KEY_COUNT = 1000
PROBE_RATE = 500


def replay_puts(pool: Pool, puts: Iterable[dict[str, Any]], *options: str) -> dict[str, Any]:
    """Returns the latencies of the puts, all of which must be saved."""
    with tempfile.TemporaryDirectory(dir=pool.directory.parent) as directory:
        trace, report = Path(directory, "trace"), Path(directory, "report")
        with trace.open("w") as file:
            put_count = 0
            for put_count, put in enumerate(puts, 1):
                file.write(json.dumps({"client": 0, "lab": 0, "op": "put", "namespace": "log"} | put) + "\n")
        command: Command = [pool.binary.with_name("jesper-bench"), "replay", trace, "--dir", pool.directory]
        command += ["--report", report, "--partial", "--timeout=60s", *options]
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
        figures: dict[str, Any] = json.loads(report.read_text())["operations"]["put"]
    assert figures["counts"]["ok"] == put_count, figures
    return {name: figures[name] for name in ("p50_us", "p99_us", "max_us")}


def probe_puts(pool: Pool, subject: str, seconds: int) -> None:
    indexes = range(seconds * PROBE_RATE)
    puts = ({"at_us": i * 10**6 // PROBE_RATE, "key": f"{subject}{i}", "size": 64, "seed": i} for i in indexes)
    print(f"puts {subject}: {replay_puts(pool, puts)}", flush=True)


def measure_depth(pool: Pool, arguments: argparse.Namespace) -> None:
    def put_versions(seeds: range) -> None:
        replay_puts(
            pool, ({"at_us": 0, "key": "hot", "size": 64, "seed": seed} for seed in seeds), "--concurrency=2048"
        )

    put_versions(range(EXPIRED_COUNT))
    expired_at = time.monotonic()
    time.sleep(12)
    put_versions(range(EXPIRED_COUNT, arguments.versions))
    for version in [5, random.randrange(1, arguments.versions), arguments.versions - 1]:
        start_time = time.monotonic()
        row = json.loads(pool.run_command("--json", "get", "lab-00:log/hot", f"--version={version}", "-o", "/dev/null"))
        print(f"get --version {version}: {1000 * (time.monotonic() - start_time):.0f} ms", flush=True)
        assert row["version"] == version
    probe_puts(pool, "before", 3)
    probe = threading.Thread(target=probe_puts, args=(pool, "during", 5))
    probe.start()
    time.sleep(1)
    pool.run_command("namespace", "retention", "log", f"{int(time.monotonic() - expired_at) - 6}s")
    start_time = time.monotonic()
    print(f"gc: {pool.run_command('gc').decode().strip()} in {time.monotonic() - start_time:.2f} s")
    pool.run_command("namespace", "retention", "log", "forever")
    probe.join()
    row = json.loads(pool.run_command("--json", "stat", "lab-00:log/hot"))
    assert row["version"] == arguments.versions


def measure_breadth(pool: Pool, arguments: argparse.Namespace) -> None:
    puts = (
        {"at_us": 0, "key": f"key{i % BREADTH_KEY_COUNT}", "size": 64, "seed": i} for i in range(arguments.versions)
    )
    replay_puts(pool, puts, "--concurrency=2048")
    probe_puts(pool, "before", 5)
    probe = threading.Thread(target=probe_puts, args=(pool, "during", 15))
    probe.start()
    start_time = time.monotonic()
    pool.run_command("namespace", "retention", "log", "1s")
    command = pool.build_command("get", f"lab-00:log/key{BREADTH_KEY_COUNT - 1}", "--version=1", "-o", "/dev/null")
    while subprocess.run(command, capture_output=True, check=False).returncode == 0:
        time.sleep(0.2)
    print(f"expired after {time.monotonic() - start_time:.1f} s")
    probe.join()


def measure_overwrites(pool: Pool, arguments: argparse.Namespace) -> None:
    pool.run_command("namespace", "retention", "log", "10s")
    nodes = [
        json.loads(line) for line in pool.run_command("--json", "dev", "status", "--dir", pool.directory).splitlines()
    ]
    weights, puts_per_minute = [1 / rank for rank in range(1, KEY_COUNT + 1)], 60 * arguments.rate
    print("minute updates quota_bytes mean_memory_bytes max_memory_bytes mean_disk_bytes put_latencies")
    for minute in range(1, arguments.minutes + 1):
        keys = enumerate(random.choices(range(KEY_COUNT), weights, k=puts_per_minute))
        puts = ({"at_us": i * 10**6 // arguments.rate, "key": f"{key:032}", "size": 256, "seed": i} for i, key in keys)
        memory_samples, disk_samples = [], []
        # The allocator keeps freed pages for up to 10 s after each pass, so a single sample varies by a tenth.
        with ThreadPoolExecutor() as executor:
            replay = executor.submit(replay_puts, pool, puts)
            while not wait([replay], timeout=1).done:
                memory_samples.append(sum(get_anonymous_bytes(node["pid"]) for node in nodes))
                disk_samples.append(get_disk_bytes(node["data_directory"] for node in nodes))
        status = subprocess.run(pool.build_command("--json", "status"), stdout=subprocess.PIPE, check=False).stdout
        quota_bytes = json.loads(status)["quota"]["used_bytes"]
        sizes = [quota_bytes, round(fmean(memory_samples)), max(memory_samples), round(fmean(disk_samples))]
        print(minute, minute * puts_per_minute, *sizes, replay.result(), flush=True)


def measure_owner(pool: Pool, arguments: argparse.Namespace) -> None:
    report_path = pool.directory.with_name("report")
    command: Command = [pool.binary.with_name("jesper-bench"), "run", "peak", "--dir", pool.directory, "--partial"]
    command += ["--owners=1", "--namespace=log", "--shards=32", "--value-size=32", "--tasks-per-update=0"]
    command += [f"--preload={arguments.records}", f"--rate={arguments.rate}", "--warmup=4s", "--report", report_path]
    command.append(f"--duration={arguments.seconds}s")
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as process:
        assert process.stderr
        for line in process.stderr:
            print(line, end="", flush=True)
            if line.startswith("preloaded"):
                # A pass during the preload would expire nothing, and its pause could outlast the measurement.
                time.sleep(arguments.seconds / 3)
                pool.run_command("namespace", "retention", "log", "1s")
    assert process.returncode == 0
    report = json.loads(report_path.read_text())
    for name, figures in report["operations"].items():
        print(name, figures["counts"], {key: figures[key] for key in ("p50_us", "p99_us", "max_us")})
    print("put p99 per second, in ms:", *(second["put"]["p99_us"] // 1000 for second in report["timeline"].values()))
    print("nodes:", report["nodes"])


def get_anonymous_bytes(pid: int) -> int:
    fields = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
    return int(fields["RssAnon"].split()[0]) << 10


def get_disk_bytes(directories: Iterable[str]) -> int:
    # `du` fails if a compaction removes a file meanwhile, but still prints the total.
    return int(subprocess.run(["du", "-scB1", *directories], capture_output=True, check=False).stdout.split()[-2])


def main() -> None:
    suites = {
        "depth": measure_depth,
        "breadth": measure_breadth,
        "overwrites": measure_overwrites,
        "owner": measure_owner,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("suite", choices=suites)
    parser.add_argument("--versions", type=int, default=1_000_000)
    parser.add_argument("--minutes", type=int, default=30)
    parser.add_argument("--rate", type=int, default=1000, help="updates a second")
    parser.add_argument("--records", type=int, default=30_000_000)
    parser.add_argument("--seconds", type=int, default=90)
    parser.add_argument("--nodes-per-lab", type=int, default=1)
    arguments = parser.parse_args()
    layout = ["--labs=6", f"--nodes-per-lab={arguments.nodes_per_lab}"]
    with (
        tempfile.TemporaryDirectory() as directory,
        start_pool(arguments.binary, Path(directory, "pool"), *layout) as pool,
    ):
        pool.run_command("namespace", "create", "log", "--shared")
        suites[arguments.suite](pool, arguments)


if __name__ == "__main__":
    main()
