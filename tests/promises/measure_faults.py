"""Times the reaction to each kind of fault on a new pool under load, and checks the history. Prints JSON Lines."""

import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from command_client import find_binary, get_time_seconds
from dev_pool import DevPool
from history import Operation
from recorder import NAMESPACE, create_writer_fork, replay_trace, resume_forked_shards

WARMUP_SECONDS = 5
WINDOW_SECONDS = 3
OUTAGE_SECONDS = 4
RESTART_LOAD_SECONDS = 16
NO_SPLITS = {"split_updates_per_second": 10**9, "split_record_count": 10**9}
FORK_CASES = ("never read", "overwritten", "old counter", "during a split", "during an outage")
FORKS_PER_CASE = 10
LARGE_POOL_LAB_COUNT = 60
DESTROYED_NODE_COUNT = 12
MAX_FILLED_BYTES = 4 << 30


def measure_slow_replica(arguments: argparse.Namespace) -> None:
    """Compares the p99 during each fault of one replica with that of the fault-free window before it."""
    with run_pool(8, **NO_SPLITS) as pool:
        replica, windows = pool.locate_shard()["replicas"][0], {}
        process_id = pool.get_process_ids()[replica]
        with run_in_background(pool, generate_load(pool, arguments.rate, 9 * WINDOW_SECONDS, "--owners=1")):
            for fault, stopped_seconds in (("slow", 0.09), ("paused", WINDOW_SECONDS), ("killed", WINDOW_SECONDS)):
                time.sleep(WINDOW_SECONDS)
                windows[fault] = get_time_seconds()
                while get_time_seconds() < windows[fault] + WINDOW_SECONDS:
                    os.kill(process_id, signal.SIGKILL if fault == "killed" else signal.SIGSTOP)
                    time.sleep(stopped_seconds)
                    if fault != "killed":
                        os.kill(process_id, signal.SIGCONT)
                    time.sleep(0.01)
                time.sleep(WINDOW_SECONDS)
        for fault, start in windows.items():
            starts = (start - WINDOW_SECONDS, start)
            print_result(
                fault=fault,
                **{f"{name}_p99_ms": [get_p99_ms(pool, name, at) for at in starts] for name in ("put", "get")},
            )


def measure_failover(arguments: argparse.Namespace) -> None:
    """Times the first and the last save of the puts that start within a second after the writer is paused or killed."""
    with run_pool(8, **NO_SPLITS | {"split_record_count": arguments.shard_records}) as pool:
        # These records are in another namespace of the same shard.
        run_bench(
            "run",
            "uniform",
            f"--dir={pool.directory}",
            "--owners=1",
            "--duration=1s",
            "--rate=10",
            "--tasks-per-update=0",
            "--value-size=64",
            f"--preload={arguments.records}",
        )
        for fault in (signal.SIGSTOP, signal.SIGKILL):
            with run_in_background(pool, generate_load(pool, arguments.rate, 4, "--owners=1")):
                writer = pool.locate_shard()["writer"]
                process_id = pool.get_process_ids()[writer]
                os.kill(process_id, fault)
                fault_us = get_time_seconds() * 1e6
            puts = [row for row in pool.history if row["op"] == "put" and 10_000 < row["started_us"] - fault_us < 1e6]
            delays = [round((put["finished_us"] - fault_us) / 1e6, 2) for put in puts if put["status"] == "ok"]
            print_result(
                fault=fault.name,
                first_save_seconds=min(delays),
                last_save_seconds=max(delays),
                refused_count=len(puts) - len(delays),
                pool_shard_count=sum(pool.get_status()["copy_counts"].values()),
            )
            if fault == signal.SIGKILL:
                pool.start_nodes(writer)
            else:
                os.kill(process_id, signal.SIGCONT)


def measure_restart(arguments: argparse.Namespace) -> None:
    """Kills all nodes under load and starts them again. Counts the refusals by the second of their scheduled start."""
    with run_pool(8) as pool:
        process_ids = pool.get_process_ids()
        with run_in_background(pool, generate_load(pool, arguments.rate, RESTART_LOAD_SECONDS)):
            killed_at = get_time_seconds()
            pool.kill_nodes(*process_ids)
            time.sleep(max(0, killed_at + OUTAGE_SECONDS - get_time_seconds()))
            pool.start_nodes(*process_ids)
        for name in ("put", "get"):
            rows = [row for row in pool.history if row["op"] == name]
            refusals = Counter(
                int(row["at_us"] / 1e6 // 1 - killed_at // 1) for row in rows if row["status"] == "refused"
            )
            finish_times = (row["finished_us"] / 1e6 - killed_at for row in rows if row["status"] == "ok")
            print_result(
                op=name,
                count=len(rows),
                refusals_by_second=dict(sorted(refusals.items())),
                first_answer_seconds=round(min(seconds for seconds in finish_times if seconds > OUTAGE_SECONDS), 2),
                last_p99_ms=get_p99_ms(pool, name, killed_at + RESTART_LOAD_SECONDS - WINDOW_SECONDS),
            )


def measure_forks(arguments: argparse.Namespace) -> None:
    """Each fork is in another lab. All but those at old counters give one head to each of two replicas."""
    with run_pool(LARGE_POOL_LAB_COUNT, split_record_count=2000) as pool:
        trace, cases = generate_load(pool, arguments.rate, len(FORK_CASES) * WINDOW_SECONDS), {}
        preload: list[Operation] = []
        for index in range(len(FORK_CASES) * FORKS_PER_CASE):
            lab, case = LARGE_POOL_LAB_COUNT - 1 - index, FORK_CASES[index // FORKS_PER_CASE]
            at_us, cases[lab] = compute_fork_time_us(index), case
            key = "forked-in-split" if case == "during a split" else "forked"
            put = {"op": "put", "lab": lab, "namespace": NAMESPACE, "key": key, "size": 16, "seed": 2}
            trace.append(put | {"op": "equivocate", "at_us": at_us, "seed": 3 if case == "old counter" else 4})
            if case == "overwritten":
                trace.append(put | {"at_us": at_us + 1000})
            elif case == "old counter":
                preload.append(put | {"at_us": 0})
            elif case == "during a split":
                trace += [put | {"key": f"new-{row}", "at_us": at_us - row * 500} for row in range(2001)]
        pool.run_trace(preload)
        process_ids, kill_times = pool.get_process_ids(), plan_outage(pool, list(cases))
        with run_in_background(pool, trace):
            start = get_time_seconds() - WARMUP_SECONDS
            for node, at_us in sorted(kill_times.items(), key=lambda entry: entry[1]):
                time.sleep(max(0, start + at_us / 1e6 - get_time_seconds()))
                os.kill(process_ids[node], signal.SIGKILL)
        pool.start_nodes(*kill_times)
        for case in FORK_CASES:
            print_fork_result(pool, case, [lab for lab in cases if cases[lab] == case])
        resume_forked_shards(pool.directory)


def measure_writer_forks(arguments: argparse.Namespace) -> None:
    """Running writers give one replica a second head that it cannot replay. That replica is then killed at once."""
    with run_pool(LARGE_POOL_LAB_COUNT, split_record_count=2000) as pool:
        labs = range(LARGE_POOL_LAB_COUNT - FORKS_PER_CASE, LARGE_POOL_LAB_COUNT)
        log_paths = pool.start_forking_labs(labs)
        trace = generate_load(pool, arguments.rate, WINDOW_SECONDS)
        for index, lab in enumerate(labs):
            trace += create_writer_fork(lab, compute_fork_time_us(index + 1))
        with run_in_background(pool, trace):
            killed = pool.kill_fork_holders(log_paths, len(labs))
        pool.start_nodes(*killed)
        print_fork_result(pool, f"from the writer, {len(killed)} holders killed", labs)
        resume_forked_shards(pool.directory)


def measure_repair(arguments: argparse.Namespace) -> None:
    """Destroys three replicas of the busiest owner's shard and nine random nodes, and retires them."""
    with run_pool(LARGE_POOL_LAB_COUNT, split_record_count=2000, repair_grace_ms=15_000) as pool:
        run_bench(
            "run",
            "peak",
            f"--dir={pool.directory}",
            f"--labs={pool.lab_count}",
            "--duration=1s",
            "--rate=10",
            "--tasks-per-update=0",
            "--value-size=1024",
            f"--preload={arguments.records}",
        )
        with run_in_background(pool, generate_load(pool, arguments.rate, 15)):
            replicas = pool.get_client().run_command("locate", f"lab-00:{NAMESPACE}/data/0")[0]["replicas"]
            destroyed = replicas[:3]
            others = sorted(pool.get_process_ids().keys() - set(destroyed))
            destroyed += random.sample(others, DESTROYED_NODE_COUNT - len(destroyed))
            pool.kill_nodes(*destroyed)
            destroyed_at = get_time_seconds()
            pool.retire_nodes(*destroyed)
            pool.wait_for_five_copies()
            seconds = round(get_time_seconds() - destroyed_at, 1)
        losses = pool.list_problems("possible_loss")
        for lab in range(pool.lab_count):
            pool.get_client(lab).run_command("accept-loss")
        print_result(
            five_copies_seconds=seconds, shards=pool.get_status()["copy_counts"], reported_range_count=len(losses)
        )
        # The final reads of that shard can then only come from the new copies.
        pool.kill_nodes(*set(replicas) - set(destroyed))


def measure_full_disk(arguments: argparse.Namespace) -> None:
    """Fills the file system of all nodes under load. TMPDIR must be a small file system of its own."""
    if shutil.disk_usage(tempfile.gettempdir()).total > MAX_FILLED_BYTES:
        raise SystemExit(f"TMPDIR must be on a file system of at most {MAX_FILLED_BYTES} bytes")
    with run_pool(8) as pool:
        filler = pool.directory / "filler"
        with run_in_background(pool, generate_load(pool, arguments.rate, arguments.full_seconds + 2)):
            with filler.open("wb", buffering=0) as file, suppress(OSError):
                while True:
                    file.write(bytes(1 << 20))
            time.sleep(arguments.full_seconds)
            filler.unlink()
        for name in sorted({row["op"] for row in pool.history}):
            errors = [row["error"] for row in pool.history if row["op"] == name and row["status"] == "refused"]
            print_result(op=name, refused_count=len(errors), naming_full_disk=sum("full" in error for error in errors))


def compute_fork_time_us(index: int) -> int:
    window_index, offset = divmod(index, FORKS_PER_CASE)
    return (WARMUP_SECONDS + window_index * WINDOW_SECONDS) * 1_000_000 + offset * 150_000


def plan_outage(pool: DevPool, forking_labs: list[int]) -> dict[str, int]:
    """Returns when to kill which node: each last fork's first holder as the head arrives, and 12 others amid them."""
    indexes = range(len(forking_labs))[-FORKS_PER_CASE:]
    replicas = {index: pool.locate_shard(forking_labs[index])["replicas"] for index in indexes}
    kill_times = {replicas[index][0]: compute_fork_time_us(index) + random.randrange(10_000) for index in indexes}
    others = sorted(pool.get_process_ids().keys() - kill_times.keys())
    while True:
        at_us = compute_fork_time_us(indexes[FORKS_PER_CASE // 2]) + random.randrange(10_000)
        plan = kill_times | dict.fromkeys(random.sample(others, DESTROYED_NODE_COUNT), at_us)
        # The injector needs two running replicas.
        if all(len(set(nodes) - plan.keys()) >= 2 for nodes in replicas.values()):
            return plan


def print_fork_result(pool: DevPool, case: str, labs: Sequence[int]) -> None:
    forks = [fork for fork in pool.history if fork["op"] == "equivocate" and fork["lab"] in labs]
    caught = [fork for fork in forks if fork.get("evidence", {}).get("all_labs_us")]
    delays = {
        f"max_{name}_ms": max(
            ((fork["evidence"][f"{name}_us"] - fork["started_us"]) // 1000 for fork in caught), default=None
        )
        for name in ("first_node", "all_labs")
    }
    print_result(case=case, missed=[fork for fork in forks if fork not in caught], **delays)


@contextmanager
def run_pool(lab_count: int, **limits: int) -> Iterator[DevPool]:
    """Yields a new pool, and then checks its history."""
    with tempfile.TemporaryDirectory() as directory:
        pool = DevPool(Path(directory, "pool"), lab_count)
        try:
            pool.start_pool(**limits)
            yield pool
            violations = Counter(violation.check for violation in pool.list_violations())
            print_result(statuses=Counter(operation["status"] for operation in pool.history), violations=violations)
        finally:
            pool.stop_pool()
    if violations:
        raise SystemExit(1)


@contextmanager
def run_in_background(pool: DevPool, trace: list[Operation]) -> Iterator[None]:
    """Replays `trace`, and yields after its warm-up."""
    start_seconds = int(get_time_seconds()) + 3
    with ThreadPoolExecutor() as executor:
        load = executor.submit(replay_trace, pool.directory, trace, start_seconds=start_seconds, thread_count=8)
        time.sleep(start_seconds + WARMUP_SECONDS - get_time_seconds())
        yield
        pool.history += load.result()


def generate_load(pool: DevPool, rate: int, seconds: int, *options: str) -> list[Operation]:
    """Returns the record operations of the `peak` workload, for the warm-up and `seconds` more."""
    sizes = [f"--labs={pool.lab_count}", f"--rate={rate}", f"--duration={WARMUP_SECONDS + seconds}s"]
    lines = run_bench(
        "generate",
        "peak",
        *sizes,
        "--value-size=1024",
        "--tasks-per-update=0",
        f"--seed={random.getrandbits(32)}",
        *options,
    )
    return [json.loads(line) | {"namespace": NAMESPACE} for line in lines.splitlines()]


def run_bench(*arguments: str) -> str:
    return subprocess.run(
        [find_binary("jesper-bench"), *arguments], stdout=subprocess.PIPE, text=True, check=True
    ).stdout


def get_p99_ms(pool: DevPool, name: str, start: float) -> float:
    """Latencies count from the scheduled start."""
    operations = (row for row in pool.history if row["op"] == name and 0 <= row["at_us"] / 1e6 - start < WINDOW_SECONDS)
    latencies: list[int] = sorted(operation["finished_us"] - operation["at_us"] for operation in operations)
    return round(latencies[len(latencies) * 99 // 100] / 1000, 1)


def print_result(**fields: object) -> None:
    print(json.dumps(fields), flush=True)


def main() -> None:
    cases: dict[str, Callable[[argparse.Namespace], None]] = {
        "slow-replica": measure_slow_replica,
        "failover": measure_failover,
        "restart": measure_restart,
        "forks": measure_forks,
        "writer-forks": measure_writer_forks,
        "repair": measure_repair,
        "full-disk": measure_full_disk,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=cases)
    parser.add_argument("--rate", type=int, default=2000, help="updates per second; reads add half as many")
    parser.add_argument("--records", type=int, default=200_000, help="records preloaded for failover and repair")
    parser.add_argument("--shard-records", type=int, default=10**9, help="split_record_count for failover")
    parser.add_argument("--full-seconds", type=int, default=13, help="how long full-disk keeps the file system full")
    arguments = parser.parse_args()
    cases[arguments.case](arguments)


if __name__ == "__main__":
    main()
