"""The owner's nodes are killed during `evidence resume`, while the replicas' disks are slow. Reports whether the fork's stop ends."""

import subprocess
import time

from regressions.harness.pool import Pool
from regressions.harness.traces import fork_shard

ADDRESS = "lab-00:data/key"


def check_resumption(is_control):
    with Pool("--labs", 6) as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared")
        pool.save_value(ADDRESS, "old")
        replicas, owner_nodes = pool.locate_key(ADDRESS)["replicas"], pool.list_lab_nodes("lab-00")
        (evidence_id,) = fork_shard(pool, 0, "data", "key")
        for kill_delay_seconds in (2.8, 3.1, 3.4, 4.0):
            tracers = [
                subprocess.Popen(
                    [
                        "strace",
                        "-qq",
                        "-f",
                        "-o",
                        "/dev/null",
                        "-e",
                        "trace=fdatasync",
                        "-e",
                        "inject=fdatasync:delay_enter=1500000",
                        "-p",
                        str(pool.processes[node].pid),
                    ]
                )
                for node in replicas
            ]
            time.sleep(1)
            command = subprocess.Popen(
                [
                    pool.binary,
                    "--config",
                    pool.directory / "lab-00" / "client.toml",
                    "--timeout",
                    "3s",
                    "evidence",
                    *(["list"] if is_control else ["resume", evidence_id]),
                ],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.PIPE,
                text=True,
            )
            pool.clients += [*tracers, command]
            time.sleep(kill_delay_seconds)
            pool.stop_nodes(owner_nodes)
            message = command.communicate()[1]
            for tracer in tracers:
                tracer.terminate()
                tracer.wait()
            pool.start_nodes(owner_nodes)
            time.sleep(4)
            if pool.put_value(ADDRESS, "new", timeout="5s").returncode == 0:
                if not is_control and (command.returncode == 0 or "may" in message):
                    return None
                return f"expected a stopped shard or an unknown outcome, got a saved put after exit code {command.returncode}: {message[:120]}"


def test_resumption_applies_after_refusal(is_control):
    violation = check_resumption(is_control)
    assert not violation, violation
