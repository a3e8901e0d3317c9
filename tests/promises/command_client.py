"""Runs `jesper` commands as one lab and records each as a history line."""

import hashlib
import json
import os
import re
import secrets
import subprocess
import tempfile
import time
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

from history import Operation, get_owner

STATUS_BY_EXIT_CODE = {3: "absent", 5: "conflict", 7: "forked"}
COMMAND_TIMEOUT_SECONDS = 300
# Unix time minus CLOCK_MONOTONIC. `jesper-bench` gets the same offset, so steps of the system clock reorder nothing.
MONOTONIC_OFFSET_US = (time.time_ns() - time.clock_gettime_ns(time.CLOCK_MONOTONIC)) // 1000


class CommandError(Exception):
    def __init__(self, exit_code: int, message: str) -> None:
        super().__init__(message)
        self.exit_code = exit_code


def find_binary(name: str) -> Path:
    return Path(os.environ["JESPER_BINARY"]).with_name(name)


def get_time_us() -> int:
    return MONOTONIC_OFFSET_US + time.clock_gettime_ns(time.CLOCK_MONOTONIC) // 1000


def get_time_seconds() -> float:
    return get_time_us() / 1e6


def format_lab(index: int) -> str:
    return f"lab-{index:02}"


def parse_lab(name: str) -> int:
    """Returns the lab index in a lab name or node name."""
    return int(name.removeprefix("lab-").partition(".")[0])


class CommandClient:
    def __init__(self, pool_directory: Path, lab: int, variables: Mapping[str, str] | None = None) -> None:
        self.pool_directory = pool_directory
        self.variables = dict(variables or {})
        self.lab = lab

    def run_command(self, *arguments: object, stdin: str = "") -> list[dict[str, Any]]:
        lab_directory = self.pool_directory / format_lab(self.lab)
        variables = {"JESPER_CONFIG": str(lab_directory / "client.toml"), "JESPER_LAB_DIR": str(lab_directory)}
        result = subprocess.run(
            [find_binary("jesper"), "--json", *map(str, arguments)],
            env=os.environ | variables | self.variables,
            input=stdin,
            capture_output=True,
            text=True,
            timeout=COMMAND_TIMEOUT_SECONDS,
            check=False,
        )
        if result.returncode != 0:
            raise CommandError(result.returncode, result.stderr)
        return [json.loads(line) for line in result.stdout.splitlines()]

    def record_operation(self, request: Operation) -> Operation:
        """Runs `request`. `is_verified` is whether `jesper verify` accepted the exported file and agreed."""
        handlers: dict[str, Callable[[Operation, Path], None]] = {
            "put": self._put_value,
            "delete": self._delete_key,
            "get": self._get_value,
            "history": self._list_versions,
            "range": self._list_keys,
            "tier": self._count_results,
            "evidence": self._list_evidence,
        }
        source = f"{os.uname().nodename}:{self.pool_directory}"
        operation = {**request, "lab": self.lab, "source": source, "client": 0, "started_us": get_time_us()}
        with tempfile.TemporaryDirectory() as directory:
            proof = Path(directory, "proof")
            try:
                handlers[request["op"]](operation, proof)
                operation["status"] = "ok"
            except CommandError as error:
                status = STATUS_BY_EXIT_CODE.get(error.exit_code, "refused")
                operation.update(status=status, exit_code=error.exit_code, error=str(error))
            operation["finished_us"] = get_time_us()
            if operation["status"] == "conflict":
                operation["version"] = int(re.findall(r"current version is (\d+)", operation["error"])[0])
            elif operation["status"] in ("ok", "absent") and request["op"] in ("put", "get", "history", "range"):
                statement = self._verify_file(proof)
                operation["is_verified"] = bool(statement)
                if request["op"] in ("put", "get"):
                    version = statement.get("version", 0)
                    operation["is_verified"] &= operation.setdefault("version", version) == version
        return operation

    def _verify_file(self, path: Path) -> dict[str, Any]:
        try:
            return self.run_command("verify", path, "--pool", self.pool_directory / "pool.toml")[0]
        except CommandError:
            return {}

    def _put_value(self, operation: Operation, proof: Path) -> None:
        value = secrets.token_hex(operation["size"] // 2)
        operation["sha256"] = hashlib.sha256(value.encode()).hexdigest()
        arguments = ["put", "-", _format_address(operation), "--receipt", proof]
        (result,) = self.run_command(*arguments, *_format_options(operation, "if_version"), stdin=value)
        _record_write(operation, result)

    def _delete_key(self, operation: Operation, _proof: Path) -> None:
        try:
            _record_write(operation, self.run_command("rm", _format_address(operation))[0])
        except CommandError as error:
            if STATUS_BY_EXIT_CODE.get(error.exit_code) == "absent":
                # The error has no version, so it shows as much as an empty listing of this one key.
                operation.update(op="range", start=operation["key"], end=operation["key"] + "\0")
            raise

    def _get_value(self, operation: Operation, proof: Path) -> None:
        output = proof.with_name("value")
        flags = ["--allow-stale"] if operation.get("allow_stale") else []
        (result,) = self.run_command("get", _format_address(operation), "-o", output, "--proof", proof, *flags)
        sha256 = hashlib.sha256(output.read_bytes()).hexdigest()
        operation.update(version=result["version"], counter=result["counter"], sha256=sha256)

    def _list_versions(self, operation: Operation, proof: Path) -> None:
        rows = self.run_command("history", _format_address(operation), "--proof", proof)
        operation["versions"] = [row["version"] for row in rows]
        operation["liveness"] = [row["state"] == "live" for row in rows]
        operation["version"] = max(operation["versions"], default=0)

    def _list_keys(self, operation: Operation, proof: Path) -> None:
        options = _format_options(operation, "start", "end", "limit")
        rows = self.run_command("ls", _format_address(operation), "--proof", proof, *options)
        operation.update(keys=[row["key"] for row in rows], versions=[row["version"] for row in rows])

    def _count_results(self, operation: Operation, _proof: Path) -> None:
        rows = self.run_command("tier", *(["--recount"] if operation["recount"] else []))
        operation["counts"] = [row["accepted_count"] for row in sorted(rows, key=lambda row: parse_lab(row["lab"]))]
        operation["is_complete_recount"] = operation["recount"] and all(row["is_complete"] for row in rows)

    def _list_evidence(self, operation: Operation, proof: Path) -> None:
        rows = self.run_command("evidence", "list")
        operation.update(offenders=sorted({parse_lab(row["offender"]) for row in rows}), is_verified=True)
        for row in rows:
            self.run_command("evidence", "export", row["id"], "-o", proof)
            operation["is_verified"] &= bool(self._verify_file(proof))


def _format_address(operation: Operation) -> str:
    return f"{format_lab(get_owner(operation))}:{operation['namespace']}/{operation.get('key', '')}"


def _format_options(operation: Operation, *names: str) -> list[str]:
    return [f"--{name.replace('_', '-')}={operation[name]}" for name in names if operation.get(name) not in (None, "")]


def _record_write(operation: Operation, result: dict[str, Any]) -> None:
    labs = [parse_lab(receipt["lab"]) for receipt in result["receipts"]]
    operation.update(version=result["version"], counter=result["counter"], receipt_labs=labs)
