"""Runs one machine's part of a plan. Start it once on every machine; docs/reference/scale.md describes the plans.

A server runs its nodes and kills and restarts them on schedule. A client runs `jesper-bench phases` and reads
the tallies. Both record their resource use at the start of every phase.
"""

import argparse
import fnmatch
import json
import lzma
import os
import random
import re
import select
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

from joint_check import JointCheck
from peers import PeerSampler
from resources import count_packets, read_cpu_seconds, sample_node
from throttle import throttle_processes

BENCH_STEPS = {"split", "preload", "connect", "run"}
MACHINE_STEPS = {"kill", "kill-labs", "restart", "restart-each", "throttle", "count", "sample"}
COUNT_ATTEMPTS = 3
COUNT_TIMEOUT = "60s"
REPORT_POLL_SECONDS = 1
MAX_LOG_BYTES = 100_000

Json = dict[str, Any]


class Phase(NamedTuple):
    name: str
    start_seconds: int
    step: str
    options: list[str]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plan", type=Path)
    parser.add_argument("--servers", type=int, required=True, help="the machines with the lowest indexes")
    parser.add_argument("--clients", type=int, required=True)
    parser.add_argument("--machines", type=int, required=True, help="the factor for each N/machine in the plan")
    parser.add_argument("--index", type=int, required=True, help="of this machine, counted from 0")
    parser.add_argument("--host-pattern", required=True, help="host name, with {} for the index")
    parser.add_argument("--start-at", type=int, required=True, help="Unix time from which the plan counts")
    parser.add_argument("--dir", dest="directory", type=Path, required=True, help="for the pool and its data")
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--threads", type=int, default=2, help="client threads of each client machine")
    parser.add_argument("--sites", default="0:0", help="each site's first client and first lab: 0:0,8:10,...")
    parser.add_argument("--seed", type=int, help="replaces SEED in the plan (default: --start-at)")
    parser.add_argument("--joint-check-port", type=int, help="clients exchange and jointly check their histories")
    parser.add_argument("--layout", required=True, help="options for `jesper dev up`, including --seed")
    Machine(parser.parse_args()).run_plan()


class Machine:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        seed = arguments.start_at if arguments.seed is None else arguments.seed
        self.phases = parse_plan(arguments.plan.read_text().replace("SEED", str(seed)), arguments.machines)
        self.hosts = [arguments.host_pattern.format(index) for index in range(arguments.servers + arguments.clients)]
        self.peer_sampler = PeerSampler([host for host in self.hosts if host != self.hosts[arguments.index]])
        self.history_directory = arguments.directory / "history"
        self.part: int = arguments.index - arguments.servers
        self.is_server = self.part < 0
        self.nodes: list[Json] = []

    def run_plan(self) -> None:
        self.arguments.output.mkdir(parents=True, exist_ok=True)
        self.create_pool()
        samples = []
        with ThreadPoolExecutor(len(self.phases) + 1) as executor:
            futures = [] if self.is_server else [executor.submit(self.run_client)]
            for phase in self.phases:
                time.sleep(max(0, self.arguments.start_at + phase.start_seconds - time.time()))
                labels = {"phase": phase.name, "step": phase.step, "start_seconds": phase.start_seconds}
                samples.append(labels | self.sample_resources())
                self.write_result("samples", samples)
                futures.append(executor.submit(self.run_step, phase))
                self.copy_logs()
        for future in futures:
            future.result()

    def run_client(self) -> None:
        arguments = self.arguments
        if arguments.joint_check_port is None:
            self.copy_reports_until_exit(self.start_bench())
            return
        client_hosts = self.hosts[arguments.servers :]
        joint_check = JointCheck(client_hosts, self.part, arguments.joint_check_port, self.history_directory)
        bench = self.start_bench()
        # A failure of this measurement leaves only the one after the run.
        threading.Timer(arguments.start_at - time.time(), joint_check.measure_clock_offset).start()
        self.copy_reports_until_exit(bench)
        joint_check.send_histories()
        self.write_result("joint-check", joint_check.check_partition())

    def copy_reports_until_exit(self, bench: subprocess.Popen[bytes]) -> None:
        copied_versions: set[tuple[Path, int, int]] = set()
        is_running = True
        while is_running:
            time.sleep(REPORT_POLL_SECONDS)
            is_running = bench.poll() is None
            for path in self.arguments.directory.glob("reports/*.json"):
                status = path.stat()
                if (version := (path, status.st_ino, status.st_mtime_ns)) not in copied_versions:
                    copied_versions.add(version)
                    self.write_compressed(f"report-{path.stem}", path.read_bytes())

    def copy_logs(self) -> None:
        for node in self.nodes:
            (self.arguments.output / f"{node['node']}.log").write_bytes(Path(node["log"]).read_bytes()[-MAX_LOG_BYTES:])

    def create_pool(self) -> None:
        hosts = self.hosts[: self.arguments.servers]
        role = ["--detach", "--local-host", hosts[self.arguments.index]] if self.is_server else ["--no-start"]
        self.run_dev_command("up", "--hosts", ",".join(hosts), *role, *self.arguments.layout.split())
        self.nodes = self.run_dev_command("status") if self.is_server else []

    def start_bench(self) -> subprocess.Popen[bytes]:
        arguments = self.arguments
        phases = [phase for phase in self.phases if phase.step in BENCH_STEPS] + self.list_outages()
        plan_path = arguments.directory / "plan"
        plan_path.write_text("\n".join(" ".join([*map(str, phase[:3]), *phase.options]) for phase in phases))
        options = {
            "dir": arguments.directory,
            "output": arguments.directory / "reports",
            "start-at": arguments.start_at,
            "part": self.part,
            "parts": arguments.clients,
            "sites": arguments.sites,
            "threads": arguments.threads,
        }
        if arguments.joint_check_port is not None:
            options["history"] = self.history_directory
        return subprocess.Popen(
            ["jesper-bench", "phases", plan_path, *(f"--{name}={value}" for name, value in options.items())],
            env={"JESPER_SHARE_CONNECTIONS": "true", **os.environ},
        )

    def list_outages(self) -> list[Phase]:
        """Returns phases that tell `jesper-bench` which nodes are down, from each kill to the next restart."""
        nodes = self.run_dev_command("status")
        faults = [phase for phase in self.phases if phase.step in {"kill", "kill-labs", "restart"}]
        outages = []
        for kill, restart in zip(faults[::2], faults[1::2], strict=True):
            names = ",".join(node["node"] for node in nodes if is_killed(node, kill))
            options = ["peak", f"--down={names}", f"--duration={restart.start_seconds - kill.start_seconds}s"]
            outages.append(Phase(f"{kill.name}-outage", kill.start_seconds, "outage", options))
        return outages

    def run_step(self, phase: Phase) -> None:
        if phase.step == "restart" and any(node["pid"] is None for node in self.nodes):
            self.nodes = self.run_dev_command("start")
        for node in self.nodes:
            if node["pid"] is not None and is_killed(node, phase):
                os.kill(node["pid"], signal.SIGKILL)
                node["pid"] = None
        if phase.step == "throttle" and any(fnmatch.fnmatch(node["node"], phase.options[0]) for node in self.nodes):
            stop_seconds, run_seconds, duration_seconds = map(float, phase.options[1:])
            pids = [node["pid"] for node in self.nodes if node["pid"] is not None]
            throttle_processes(pids, stop_seconds, run_seconds, duration_seconds)
        if phase.step == "restart-each":
            self.restart_each_node(phase)
        if phase.step == "count" and not self.is_server:
            labs = sorted(self.arguments.directory.glob("lab-*"))
            labs = labs[-1:] if "--recount" in phase.options else labs
            with ThreadPoolExecutor() as executor:
                own_labs = labs[self.arguments.clients - 1 - self.part :: self.arguments.clients]
                counts = executor.map(lambda lab: fetch_count(lab, phase.options), own_labs)
            self.write_result(f"count-{phase.name}", list(counts))

    def restart_each_node(self, phase: Phase) -> None:
        """Stops and starts this machine's nodes of one lab. The number in a node's name determines its turn."""
        lab, interval_seconds = phase.options[0], float(phase.options[1])
        for node in sorted((node for node in self.nodes if node["lab"] == lab), key=lambda node: str(node["node"])):
            offset_seconds = phase.start_seconds + interval_seconds * int(node["node"].rpartition(".n")[2])
            time.sleep(max(0, self.arguments.start_at + offset_seconds - time.time()))
            descriptor = os.pidfd_open(node["pid"])
            signal.pidfd_send_signal(descriptor, signal.SIGTERM)
            select.select([descriptor], [], [])
            os.close(descriptor)
            self.run_dev_command("start", node["node"])
            self.nodes = self.run_dev_command("status")

    def sample_resources(self) -> Json:
        return {
            "host": self.hosts[self.arguments.index],
            "time": time.time(),
            "core_count": len(os.sched_getaffinity(0)),
            "cpu_seconds": read_cpu_seconds(),
            "packets": count_packets(),
            "nodes": {node["node"]: sample_node(node) for node in self.nodes},
            **self.peer_sampler.sample_peers(),
        }

    def run_dev_command(self, *options: str) -> list[Json]:
        command = ["jesper", "--json", "dev", *options, "--dir", self.arguments.directory]
        return [json.loads(line) for line in subprocess.check_output(command).splitlines()]

    def write_result(self, name: str, value: object) -> None:
        self.write_compressed(name, json.dumps(value).encode())

    def write_compressed(self, name: str, content: bytes) -> None:
        temporary_path = self.arguments.output / f"{name}.tmp"
        temporary_path.write_bytes(lzma.compress(content, preset=1))
        temporary_path.replace(self.arguments.output / f"{name}.json.xz")


def parse_plan(text: str, machine_count: int) -> list[Phase]:
    """Returns the phases by start time, with each `N/machine` multiplied by `machine_count`."""
    text = re.sub(r"(\d+)/machine", lambda match: str(int(match[1]) * machine_count), text)
    lines = [line.split() for line in text.splitlines() if line.strip() and not line.startswith("#")]
    phases = [Phase(name, int(start), step, options) for name, start, step, *options in lines]
    for phase in phases:
        if phase.step not in BENCH_STEPS | MACHINE_STEPS:
            raise SystemExit(f"phase {phase.name} has the unknown step {phase.step!r}")
    return sorted(phases, key=lambda phase: phase.start_seconds)


def is_killed(node: Json, phase: Phase) -> bool:
    if phase.step == "kill":
        return random.Random(phase.name + node["node"]).random() < float(phase.options[0])
    return phase.step == "kill-labs" and node["lab"] in phase.options


def fetch_count(lab_directory: Path, options: list[str]) -> Json:
    config_path = lab_directory / "client.toml"
    command = ["jesper", "--json", f"--config={config_path}", f"--timeout={COUNT_TIMEOUT}", "tier", *options]
    for _ in range(COUNT_ATTEMPTS):
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if result.returncode == 0:
            break
    return {
        "lab": lab_directory.name,
        "finished_at": time.time(),
        "count": sum(json.loads(line)["accepted_count"] for line in result.stdout.splitlines()),
        "error": result.stderr[:500] if result.returncode else None,
    }


if __name__ == "__main__":
    main()
