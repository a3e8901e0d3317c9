"""Times the commands on small and large new inputs, and checks their results.

Each suite gets a new pool. `jesper-bench` must lie beside the binary, and $TMPDIR needs room for 12 times --mib.
"""

import argparse
import json
import os
import shlex
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from pool import Pool, start_pool, write_random_file


@dataclass
class Runner:
    """Runs commands in `directory`, which also holds the pool."""

    pool: Pool
    directory: Path
    timeout_seconds: int
    has_failure: bool = False

    def measure_command(self, line: str, subject: str = "", line_count: int | None = None) -> None:
        """Prints the cost of `jesper LINE`, which must succeed and print `line_count` lines."""
        command = ["timeout", str(self.timeout_seconds), *self.pool.build_command(*shlex.split(line))]
        with tempfile.TemporaryFile() as output:
            start_time = time.monotonic()
            with subprocess.Popen(command, cwd=self.directory, stdout=output) as process:
                _, status, usage = os.wait4(process.pid, 0)
            seconds, cpu_seconds = time.monotonic() - start_time, usage.ru_utime + usage.ru_stime
            print(
                f"{seconds:7.3f} s {cpu_seconds:7.3f} s CPU {usage.ru_maxrss >> 10:4} MiB  {line}  {subject}".rstrip()
            )
            output.seek(0)
            if status != 0:
                self.report_failure(f"the exit code is {os.waitstatus_to_exitcode(status)} (124 is a timeout)")
            elif line_count not in (None, actual_count := sum(1 for _ in output)):
                self.report_failure(f"the output has {actual_count} lines; expected {line_count}")

    def compare_paths(self, expected: str, actual: str) -> None:
        if subprocess.call(["diff", "-qr", expected, actual], cwd=self.directory, stdout=subprocess.DEVNULL) != 0:
            self.report_failure(f"{actual} differs from {expected}")

    def report_failure(self, reason: str) -> None:
        print(f"FAILED: {reason}")
        self.has_failure = True


def measure_small_inputs(runner: Runner, _: argparse.Namespace) -> None:
    (runner.directory / "value").write_bytes(os.urandom(1024))
    lines = """
        demo
        namespace create shared --shared
        namespace list
        put value lab-00:data/key
        get lab-00:data/key -o copy
        get lab-00:data/key --proof proof
        verify proof --pool pool/pool.toml
        stat lab-00:data/key
        ls lab-00:data/
        history lab-00:data/key
        locate lab-00:data/key
        snapshot create first
        snapshot list lab-00
        snapshot export first -o export
        snapshot verify export --pool pool/pool.toml
        snapshot delete first
        rm lab-00:data/key
        rm --purge lab-00:data/key
        gc
        job submit --name first --wrap 'echo result' --wait
        job status first
        job results first
        job logs first
        job delete first
        status
        tier --recount
        evidence list
        node list
        pool labs
        lab create applicant --lab-dir applicant
        node add n1 --address 127.0.0.1:7400 --lab-dir applicant
        pool admit applicant/lab.toml -o admission.toml --lab-dir pool/lab-00
        user add alice --lab-dir pool/lab-00
        user revoke alice --lab-dir pool/lab-00
    """
    for line in lines.strip().splitlines():
        runner.measure_command(line.strip())
    runner.compare_paths("value", "copy")


def measure_small_files(runner: Runner, arguments: argparse.Namespace) -> None:
    write_small_files(runner.directory / "files", arguments.files, 4096)
    measure_directory(runner, "files", arguments.files)


def measure_huge_file(runner: Runner, arguments: argparse.Namespace) -> None:
    (runner.directory / "huge").mkdir()
    write_random_file(runner.directory / "huge/file", arguments.mib)
    runner.measure_command("put huge/file lab-00:data/file", f"({arguments.mib} MiB)")
    runner.measure_command("get lab-00:data/file -o file")
    runner.compare_paths("huge/file", "file")
    runner.measure_command(f"get lab-00:data/file --offset {arguments.mib << 19} --length 100")
    runner.measure_command("rm --purge lab-00:data/file")
    measure_directory(runner, "huge", 1)


def measure_directory(runner: Runner, name: str, file_count: int) -> None:
    runner.measure_command(f"sync {name} lab-00:data/{name}", f"({file_count} new)")
    runner.measure_command(f"sync {name} lab-00:data/{name}", "(unchanged)")
    runner.measure_command(f"sync {name} lab-00:data/{name} --checksum")
    runner.measure_command(f"sync lab-00:data/{name} copy")
    runner.compare_paths(name, "copy")
    runner.measure_command(f"snapshot create {name}")
    runner.measure_command(f"snapshot export {name} -o export --include-keys")
    runner.measure_command("snapshot verify export --pool pool/pool.toml --extract extracted")
    runner.compare_paths(name, f"extracted/data/{name}")
    runner.measure_command(f"rm -r --purge lab-00:data/{name}", line_count=file_count)


def measure_many_keys(runner: Runner, arguments: argparse.Namespace) -> None:
    directory_count = 50
    key_count = arguments.keys // directory_count * directory_count
    write_small_files(runner.directory / "keys/0", key_count // directory_count, 16)
    for index in range(1, directory_count):
        (runner.directory / f"keys/{index}").symlink_to("0")
    runner.measure_command("sync keys lab-00:data/keys", f"({key_count} new)")
    runner.measure_command("ls lab-00:data/", line_count=key_count)
    runner.measure_command("ls lab-00:data/ --proof proof", line_count=key_count)
    runner.measure_command("verify proof --pool pool/pool.toml")
    runner.measure_command("snapshot create keys")
    runner.measure_command("ls lab-00:data/ --snapshot keys", line_count=key_count)
    runner.measure_command("get lab-00:data/keys/7/0/0 --snapshot keys -o copy")
    runner.compare_paths("keys/7/0/0", "copy")
    runner.measure_command("rm -r --dry-run lab-00:data/keys", line_count=key_count)
    runner.measure_command("rm -r lab-00:data/keys", line_count=key_count)
    runner.measure_command("ls lab-00:data/", "(all deleted)", line_count=0)


def measure_deep_history(runner: Runner, arguments: argparse.Namespace) -> None:
    put = {"client": 0, "lab": 0, "op": "put", "namespace": "log", "key": "key", "size": 64}
    lines = (json.dumps({"at_us": index * 50, "seed": index} | put) + "\n" for index in range(arguments.versions))
    (runner.directory / "trace").write_text("".join(lines))
    replay = [str(runner.pool.binary.with_name("jesper-bench")), "replay", "trace", "--dir", "pool"]
    subprocess.run(replay, cwd=runner.directory, stdout=subprocess.DEVNULL, check=True)
    runner.measure_command("history lab-00:log/key", f"({arguments.versions} versions)", arguments.versions)
    runner.measure_command("get lab-00:log/key --version 1")
    runner.measure_command("rm --purge lab-00:log/key")


def measure_retention(runner: Runner, arguments: argparse.Namespace) -> None:
    write_small_files(runner.directory / "old", arguments.files, 16)
    runner.pool.run_command("sync", runner.directory / "old", "lab-00:data/old")
    runner.pool.run_command("rm", "-r", "lab-00:data/old")
    time.sleep(4)
    runner.measure_command("namespace retention data 1s")
    runner.measure_command("gc", f"({arguments.files} expired values)")


SUITES = {
    "small": measure_small_inputs,
    "files": measure_small_files,
    "huge": measure_huge_file,
    "keys": measure_many_keys,
    "history": measure_deep_history,
    "retention": measure_retention,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("binary", type=Path, help="a release build of jesper")
    parser.add_argument("--suites", nargs="+", choices=SUITES, default=list(SUITES))
    parser.add_argument("--files", type=int, default=50_000, help="the number of small files")
    parser.add_argument("--mib", type=int, default=2048, help="the size of the huge file")
    parser.add_argument("--keys", type=int, default=1_000_000, help="the number of keys")
    parser.add_argument("--versions", type=int, default=100_000, help="the length of the history")
    parser.add_argument("--timeout", type=int, default=600, help="the most seconds for one command")
    arguments = parser.parse_args()
    has_failure = False
    for suite in arguments.suites:
        with tempfile.TemporaryDirectory() as directory, start_pool(arguments.binary, Path(directory, "pool")) as pool:
            runner = Runner(pool, Path(directory), arguments.timeout)
            SUITES[suite](runner, arguments)
            has_failure |= runner.has_failure
    sys.exit(has_failure)


def write_small_files(directory: Path, file_count: int, file_bytes: int) -> None:
    for index in range(file_count):
        path = directory / str(index // 1000) / str(index % 1000)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(os.urandom(file_bytes))


if __name__ == "__main__":
    main()
