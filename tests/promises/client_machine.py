"""Records one client machine's load during the fault plan, and then reads back every write that it saved."""

import os
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path

import fault_plan as plan
from command_client import CommandClient, CommandError, format_lab, get_time_us, parse_lab
from history import ANSWERED_STATUSES, WRITE_OPERATIONS, Operation, get_address, select_operations, write_operations
from recorder import NAMESPACE, ReplayNotStartedError, Workload, record_commands, replay_trace
from server_machine import Programs

KEY_COUNT = 1000
RETENTION_PERIOD = "1h"
READ_BACK_CONCURRENCY = 256
SAMPLED_KEYS = [f"key-{index:06}" for index in range(0, KEY_COUNT, 50)]
# `jesper-bench` creates its namespaces and recounts the tasks before its first operation.
REPLAY_LEAD_SECONDS = 4
FORCED_SEAL_DELAY_SECONDS = 8


@dataclass
class ClientMachine:
    pool_directory: Path
    output_directory: Path
    programs: Programs
    clock: plan.PlanClock
    duration_seconds: int
    operations_per_second: int
    client_index: int
    client_count: int
    history: list[Operation] = field(default_factory=list)

    @property
    def administered_labs(self) -> range:
        return range(self.client_index, plan.LAB_COUNT, self.client_count)

    def follow_plan(self) -> None:
        try:
            self.record_load()
            self.clock.sleep_until(plan.READ_BACK_START)
            self.record_recovery()
            self.clock.sleep_until(plan.MASS_LOSS + FORCED_SEAL_DELAY_SECONDS)
            self.record_mass_loss()
            self.history.append({"op": "client_end", "status": "ok", "client_count": self.client_count})
        finally:
            write_operations(self.output_directory / "history.jsonl.gz", self.history)

    def record_load(self) -> None:
        duration_seconds = plan.LOAD_END - plan.OLD_LOAD_START
        workload = Workload(plan.LAB_COUNT, plan.ALL_LABS, duration_seconds, self.operations_per_second, KEY_COUNT)
        old_trace = replace(workload, duration_seconds=plan.UPGRADE_START - plan.OLD_LOAD_START).generate_trace()
        trace = replace(workload, duration_seconds=plan.LOAD_END - plan.LOAD_START).generate_trace()
        if plan.LYING_LAB in self.administered_labs:
            forks = replace(workload, duration_seconds=plan.FORK_END - plan.FORK_START, forking_lab=plan.LYING_LAB)
            offset_us = (plan.FORK_START - plan.LOAD_START) * 1_000_000
            trace += [line | {"at_us": line["at_us"] + offset_us} for line in forks.generate_forks()]
        select_binaries(self.programs.old_directory)
        steps: list[tuple[int, Callable[[], object]]] = [
            (1, partial(self.run_for_labs, self.create_namespace)),
            (plan.OLD_LOAD_START - REPLAY_LEAD_SECONDS, partial(self.replay_load, old_trace, plan.OLD_LOAD_START)),
            (plan.OLD_LOAD_START, lambda: self.history.extend(record_commands(self.pool_directory, workload))),
            (plan.UPGRADE_STOP - 6, partial(self.run_for_labs, self.locate_keys)),
            (plan.UPGRADE_START, partial(select_binaries, self.programs.new_directory)),
            (plan.LOAD_START - REPLAY_LEAD_SECONDS, partial(self.replay_load, trace, plan.LOAD_START)),
            *((seconds, partial(self.record_command, 0, "status")) for seconds in plan.STATUS_TIMES),
            (plan.COLLECTION_TIME, partial(self.run_for_labs, lambda lab: self.record_command(lab, "gc"))),
        ]
        with ThreadPoolExecutor(len(steps)) as executor:
            futures = []
            for seconds, step in steps:
                self.clock.sleep_until(seconds)
                futures.append(executor.submit(step))
        for future in futures:
            future.result()

    def record_recovery(self) -> None:
        """After the last fault under load, every owner must accept writes and every key must be readable."""
        if plan.LYING_LAB in self.administered_labs:
            for evidence in self.record_command(plan.LYING_LAB, "evidence", "list").get("rows", []):
                self.record_command(plan.LYING_LAB, "evidence", "resume", evidence["id"])
        put = {"op": "put", "namespace": NAMESPACE, "size": 16}
        addresses = [{"lab": lab, "key": key} for lab in plan.ALL_LABS for key in SAMPLED_KEYS]
        puts = [put | address | {"seed": random.getrandbits(52)} for address in addresses]
        # A write in flight during the mass loss could be lost within the promises.
        self.require_answers(puts, plan.MASS_LOSS - 12)
        self.require_answers(self.list_key_reads(), plan.MASS_LOSS)
        self.record_totals()
        self.run_for_labs(self.locate_keys)

    def record_mass_loss(self) -> None:
        """Accepts the possible losses as they appear. No version may be missing afterwards."""
        version_reads = [
            {"op": "get_version", "owner": put["lab"], "key": put["key"], "requested_version": put["version"]}
            for put in select_operations(self.history, "put")
        ]
        reads = self.list_key_reads() + [read | {"namespace": NAMESPACE} for read in version_reads]
        self.accept_losses()
        with ThreadPoolExecutor() as executor:
            read_back = executor.submit(self.require_answers, reads, self.duration_seconds)
            while not read_back.done():
                time.sleep(1)
                self.accept_losses()
        read_back.result()
        self.record_totals()

    def accept_losses(self) -> None:
        statuses = self.record_command(0, "status").get("rows", [])
        losses = [problem for status in statuses for problem in status["problems"] if is_unaccepted_loss(problem)]

        def accept_lab_losses(lab: int) -> None:
            lab_losses = [loss for loss in losses if parse_lab(loss["owner"]) == lab]
            if any(loss["start"].startswith(f"{NAMESPACE}/") for loss in lab_losses):
                # Only this machine accepts the losses of `lab`, so this listing must be refused.
                listing = {"op": "range", "owner": lab, "namespace": NAMESPACE, "start": "", "end": None}
                client = CommandClient(self.pool_directory, (lab + 1) % plan.LAB_COUNT)
                self.history.append(client.record_operation(listing | {"has_possible_loss": True}))
            if lab_losses:
                self.record_command(lab, "accept-loss")

        self.run_for_labs(accept_lab_losses)

    def list_key_reads(self) -> list[Operation]:
        addresses = {get_address(operation) for operation in self.history if operation["op"] in WRITE_OPERATIONS}
        return [
            *({"op": "get", "owner": owner, "namespace": namespace, "key": key} for owner, namespace, key in addresses),
            *({"op": "range", "owner": owner, "namespace": NAMESPACE, "start": ""} for owner in plan.ALL_LABS),
        ]

    def require_answers(self, requests: list[Operation], deadline_seconds: int) -> None:
        """Repeats each of `requests` until it is answered, and records how many remain at `deadline_seconds`."""
        # Each request has its own client, which has no watermark and identifies the request in the history.
        pending = {index: request | {"at_us": 0, "client": index} for index, request in enumerate(requests)}
        last_error = None
        while pending and self.clock.get_elapsed_seconds() < deadline_seconds:
            try:
                option = f"--concurrency={READ_BACK_CONCURRENCY}"
                operations = replay_trace(self.pool_directory, list(pending.values()), option)
            except ReplayNotStartedError as error:
                last_error = str(error)
                time.sleep(1)
                continue
            self.history.extend(operations)
            for operation in operations:
                last_error = operation.get("error", last_error)
                if operation["status"] in ANSWERED_STATUSES:
                    del pending[operation["client"]]
        result = {"unanswered_count": len(pending), "last_error": last_error, "finished_us": get_time_us()}
        self.history.append({"op": "progress", "status": "refused" if pending else "ok"} | result)

    def replay_load(self, trace: list[Operation], start_seconds: int) -> None:
        start_unix_seconds = self.clock.start_unix_seconds + start_seconds
        self.history.extend(replay_trace(self.pool_directory, trace, start_seconds=start_unix_seconds))

    def create_namespace(self, lab: int) -> None:
        while self.clock.get_elapsed_seconds() < plan.UPGRADE_STOP:
            self.record_command(lab, "namespace", "create", NAMESPACE, "--shared")
            if self.record_command(lab, "namespace", "retention", NAMESPACE, RETENTION_PERIOD)["status"] == "ok":
                return
            time.sleep(1)
        raise TimeoutError(f"lab {lab} has no namespace with a retention period after {plan.UPGRADE_STOP} s")

    def locate_keys(self, lab: int) -> None:
        for key in SAMPLED_KEYS[::2]:
            if self.record_command(lab, "locate", f"{format_lab(lab)}:{NAMESPACE}/{key}")["status"] != "ok":
                return

    def record_totals(self) -> None:
        client = CommandClient(self.pool_directory, 0)
        self.history.append(client.record_operation({"op": "tier", "recount": True}))
        self.history.append(client.record_operation({"op": "evidence"}))
        self.record_command(0, "status")

    def record_command(self, lab: int, *arguments: str) -> Operation:
        """Records an administrative command with its output."""
        operation: Operation = {"op": f"{arguments[0]} command", "lab": lab, "started_us": get_time_us()}
        try:
            operation.update(status="ok", rows=CommandClient(self.pool_directory, lab).run_command(*arguments))
        except CommandError as error:
            operation.update(status="refused", error=str(error))
        self.history.append(operation | {"arguments": arguments, "finished_us": get_time_us()})
        return operation

    def run_for_labs(self, function: Callable[[int], object]) -> None:
        with ThreadPoolExecutor(plan.LAB_COUNT) as executor:
            list(executor.map(function, self.administered_labs))


def select_binaries(directory: Path) -> None:
    os.environ["JESPER_BINARY"] = str(directory / "jesper")


def is_unaccepted_loss(problem: Operation) -> bool:
    return bool(problem["kind"] == "possible_loss" and problem["severity"] == "critical")
