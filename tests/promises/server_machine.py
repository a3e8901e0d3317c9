"""Keeps one machine's nodes in the state that the fault plan gives for the current time.

The only other state is a marker file per disk fault, so a supervisor can start again at any time.
"""

import json
import os
import shutil
import signal
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

from command_client import get_time_us, parse_lab
from fault_plan import DISK_FAULT_KINDS, LIES, UPGRADE_STOP, Fault, FaultKind, PlanClock, list_active_faults

POLL_INTERVAL_SECONDS = 0.1
RESTART_DELAY_SECONDS = 1
MAX_LOG_BYTES = 200_000


@dataclass(frozen=True)
class Programs:
    old_directory: Path
    new_directory: Path
    faketime_library: Path


class NodeSupervisor:
    def __init__(self, directory: Path, programs: Programs, output_directory: Path) -> None:
        lab_name = directory.parents[1].name
        self.name = f"{lab_name}.{directory.name}"
        self.lab, self.node_index = parse_lab(lab_name), int(directory.name.removeprefix("n"))
        self.directory, self.programs, self.output_directory = directory, programs, output_directory
        self.log_path = output_directory / f"{self.name}.log"
        self.clock_path = directory / "clock-offset"
        self.process: subprocess.Popen[bytes] | None = None
        self.is_paused = False
        self.clock_offset_seconds: int | None = None

    def follow_plan(self, clock: PlanClock, duration_seconds: int) -> None:
        started_faults: set[Fault] = set()
        try:
            while (seconds := clock.get_elapsed_seconds()) < duration_seconds:
                self.detect_exit()
                faults = list_active_faults(self.lab, self.node_index, seconds)
                for fault in set(faults) - started_faults:
                    started_faults.add(fault)
                    if fault.kind not in DISK_FAULT_KINDS or self.apply_disk_fault(fault):
                        self.record_event("fault", kind=fault.kind.name)
                self.set_clock_offset(sum(fault.clock_offset_seconds for fault in faults))
                self.set_command(self.select_command(seconds, faults))
                self.set_paused(any(fault.kind == FaultKind.PAUSE for fault in faults))
                time.sleep(POLL_INTERVAL_SECONDS)
        finally:
            self.set_command(None)
        log = self.log_path.read_bytes()
        self.log_path.write_bytes(log[-MAX_LOG_BYTES:])
        self.record_event("node_end", lies=[lie for lie in LIES if lie.encode() in log], has_panic=b"panicked" in log)

    def detect_exit(self) -> None:
        if self.process is not None and (exit_code := self.process.poll()) is not None:
            log_tail = self.log_path.read_text(errors="replace")[-1000:]
            self.record_event("node_exit", exit_code=exit_code, log_tail=log_tail)
            self.process = None
            time.sleep(RESTART_DELAY_SECONDS)

    def select_command(self, seconds: float, faults: list[Fault]) -> list[str] | None:
        directory = self.programs.old_directory if seconds < UPGRADE_STOP else self.programs.new_directory
        if any(fault.kind == FaultKind.KILL for fault in faults):
            return None
        if lies := [lie for fault in faults for lie in fault.lies]:
            return [str(directory / "jesper-bench"), "lie", f"--dir={self.directory}", *lies]
        return [str(directory / "jesper"), "node", "run", f"--dir={self.directory}"]

    def set_command(self, command: list[str] | None) -> None:
        if self.process is not None and self.process.args != command:
            self.process.kill()
            self.process.wait()
            self.process = None
        if self.process is None and command is not None:
            variables = {
                "LD_PRELOAD": str(self.programs.faketime_library),
                "FAKETIME_TIMESTAMP_FILE": str(self.clock_path),
                "FAKETIME_CACHE_DURATION": "1",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            }
            with self.log_path.open("ab") as log:
                self.process = subprocess.Popen(command, env=os.environ | variables, stdout=log, stderr=log)
            self.is_paused = False

    def set_paused(self, is_paused: bool) -> None:
        if self.process is not None and is_paused != self.is_paused:
            self.process.send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)
            self.is_paused = is_paused

    def set_clock_offset(self, offset_seconds: int) -> None:
        if offset_seconds != self.clock_offset_seconds:
            temporary_path = self.clock_path.with_suffix(".tmp")
            temporary_path.write_text(f"{offset_seconds:+}\n")
            temporary_path.replace(self.clock_path)
            self.clock_offset_seconds = offset_seconds

    def apply_disk_fault(self, fault: Fault) -> bool:
        """Returns False if an earlier supervisor applied `fault`, or if the backup that it needs is missing."""
        marker_path = self.directory / f"applied-{fault.kind.name}-{fault.start}"
        data, backup, temporary = (self.directory / name for name in ("data", "backup", "temporary-data"))
        if marker_path.exists() or (fault.kind == FaultKind.RESTORE_DISK and not backup.exists()):
            return False
        self.set_command(None)
        marker_path.touch()
        shutil.rmtree(temporary, ignore_errors=True)
        if fault.kind == FaultKind.DAMAGE_DISK:
            (data / "identity").unlink()
        elif fault.kind == FaultKind.BACK_UP_DISK:
            shutil.copytree(data, temporary, copy_function=copy_file_durably)
            temporary.rename(backup)
        else:
            data.rename(temporary)
            if fault.kind == FaultKind.RESTORE_DISK:
                backup.rename(data)
                # The node would refuse the backup, unless its node directory cannot tell.
                (self.directory / "store-position").unlink(missing_ok=True)
        if fault.kind in (FaultKind.EMPTY_DISK, FaultKind.DAMAGE_DISK):
            data.mkdir(exist_ok=True)
            command = [str(self.programs.new_directory / "jesper"), "node", "replace-disk", f"--dir={self.directory}"]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        return True

    def record_event(self, name: str, **fields: object) -> None:
        now_us = get_time_us()
        event = {"op": name, "status": "ok", "node": self.name, "started_us": now_us, "finished_us": now_us}
        with (self.output_directory / f"{self.name}.jsonl").open("a") as file:
            file.write(json.dumps(event | fields) + "\n")


def copy_file_durably(source: str, destination: str) -> None:
    shutil.copy2(source, destination)
    with open(destination, "rb") as file:
        os.fsync(file.fileno())
