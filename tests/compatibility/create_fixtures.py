"""Creates a release's fixtures: archives of stopped pools, each with a manifest of its expected contents.

Usage: faketime --exclude-monotonic -f -3y python3 create_fixtures.py BINARY_DIRECTORY format-VERSION

BINARY_DIRECTORY holds the release's `jesper` and `jesper-bench`. It needs boto3 and bubblewrap. With the clock
offset, every retention period and fork penalty has already elapsed, so no test result changes with the date.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import tarfile
import tempfile
from collections.abc import Callable
from pathlib import Path

import boto3

from workspace import Row, Workspace, build_value, wait_until

MIB = 1 << 20
# More than two head blocks of 256 hashes.
LONG_HISTORY_LENGTH = 600
# These depend on the time since a fork.
TIER_FIELDS = ("tier", "has_fork_penalty", "quota_bytes", "max_job_tasks", "next_tier")


class Fixture:
    """Writes to a pool and records what a later release must read from it."""

    def __init__(self, workspace: Workspace) -> None:
        self.workspace = workspace
        self.run_command = workspace.run_command
        self.values: list[Row] = []
        self.commands: list[Row] = []

    def put_value(self, address: str, size: int = 40, options: str = "", *, is_retained: bool = True) -> Row:
        user, pattern = address.split(":")[0], f"{len(self.values)} {address}\n"
        output = self.run_command(f"--json put - {address} {options}", user, build_value(pattern, size))
        command = f"get {address} --version {json.loads(output)['version']}"
        value = {"user": user, "command": command, "pattern": pattern, "size": size}
        if is_retained:
            self.values.append(value)
        return value

    def expect_value(self, value: Row, command: str, user: str = "lab-00") -> None:
        self.values.append(value | {"user": user, "command": command})

    def record_rows(self, command: str, user: str = "lab-00", ignored_fields: tuple[str, ...] = ()) -> None:
        rows = self.workspace.read_rows(command, user)
        rows = [{name: value for name, value in row.items() if name not in ignored_fields} for row in rows]
        self.commands.append({"user": user, "command": command, "exit_code": 0, "rows": rows})

    def expect_failure(self, command: str, exit_code: int, user: str = "lab-00") -> None:
        result = self.workspace.try_command(command, user)
        assert result.returncode == exit_code, result
        self.commands.append({"user": user, "command": command, "exit_code": exit_code, "rows": []})

    def replace_disks(self, nodes: list[str]) -> None:
        for node in nodes:
            self.workspace.stop_node(node, signal.SIGKILL)
            data_directory = self.workspace.get_node_directory(node) / "data"
            shutil.rmtree(data_directory)
            data_directory.mkdir()
        self.run_command("dev up --dir pool --detach")

    def wait_for_repair(self, *permanent_problems: str) -> None:
        wait_until("the repair ends", lambda: self.workspace.list_problem_kinds() <= set(permanent_problems))


def write_records(fixture: Fixture) -> None:
    for arguments in ["raw --shared", "private", "expired --shared --retention 1s", "monthly --retention 30d"]:
        fixture.run_command(f"namespace create {arguments}")
    for index in range(LONG_HISTORY_LENGTH):
        fixture.put_value("lab-00:raw/counter", 20 + index % 7, is_retained=index % 150 == 0)
    for namespace in ["raw", "private"]:
        for size in [0, 100, 20_000]:
            fixture.put_value(f"lab-00:{namespace}/history", size, f"--metadata size={size}")
        fixture.put_value(f"lab-00:{namespace}/deleted")
        fixture.run_command(f"rm lab-00:{namespace}/deleted")
        fixture.put_value(f"lab-00:{namespace}/purged", is_retained=False)
    for index in range(60):
        fixture.put_value(f"lab-00:raw/samples/{index:02}")
    fixture.run_command("watch lab-00:raw/samples/ --once --cursor files/cursor")
    fixture.put_value("lab-00:raw/samples/after-cursor")
    chunked = fixture.put_value("lab-00:raw/chunked", 2 * MIB + 17, "--receipt files/put.receipt")
    fixture.expect_value(chunked, "get lab-00:raw/chunked", "lab-03")
    private = fixture.put_value("lab-00:private/chunked", MIB + 17)
    fixture.expect_value(private, "get lab-00:private/chunked", "lab-00/users/alice")
    fixture.expect_value(private, "get lab-00:private/chunked --snapshot paper")
    for namespace in ["raw", "expired", "monthly"]:
        cited = fixture.put_value(f"lab-00:{namespace}/cited")
        fixture.expect_value(cited, f"get lab-00:{namespace}/cited --snapshot paper")

    fixture.run_command("snapshot create paper")
    for namespace in ["raw", "expired", "monthly"]:
        fixture.put_value(f"lab-00:{namespace}/cited", is_retained=namespace == "raw")
        fixture.put_value(f"lab-00:{namespace}/cited")
    for namespace in ["raw", "private"]:
        fixture.run_command(f"rm --purge lab-00:{namespace}/purged")
    fixture.run_command("snapshot create withdrawn --namespace private")
    fixture.run_command("snapshot delete withdrawn")
    expired_read = "get lab-00:expired/cited --version 2"
    wait_until("version 2 expires", lambda: fixture.workspace.try_command(expired_read).returncode == 3)


def write_synced_file(fixture: Fixture) -> None:
    path = fixture.workspace.directory / "files/tree/bin/run"
    path.parent.mkdir(parents=True)
    path.write_bytes(build_value("true\n", 50))
    path.chmod(0o755)
    os.utime(path, (1_700_000_000, 1_700_000_000))
    fixture.run_command("sync files/tree lab-00:private/tree")
    fixture.expect_value({"pattern": "true\n", "size": 50}, "get lab-00:private/tree/bin/run")


def write_s3_objects(fixture: Fixture) -> None:
    access_key, secret_key = "fixture-access-key", "fixture-secret-key"
    environment = os.environ | {"JESPER_S3_ACCESS_KEY": access_key, "JESPER_S3_SECRET_KEY": secret_key}
    command = fixture.workspace.build_command("--json s3 serve --listen 127.0.0.1:0")
    with subprocess.Popen(command, cwd=fixture.workspace.directory, env=environment, stdout=subprocess.PIPE) as gateway:
        try:
            assert gateway.stdout
            endpoint = json.loads(gateway.stdout.readline())["endpoint"]
            client = boto3.Session(access_key, secret_key, region_name="us-east-1").client("s3", endpoint_url=endpoint)
            value = build_value("multipart\n", 5 * MIB + 100)
            target = {"Bucket": "raw", "Key": "multipart"}
            upload = client.create_multipart_upload(**target, ContentType="text/plain", Metadata={"unit": "mg"})
            target["UploadId"] = upload["UploadId"]
            parts = [
                {"PartNumber": number, "ETag": client.upload_part(**target, PartNumber=number, Body=body)["ETag"]}
                for number, body in [(1, value[: 5 * MIB]), (2, value[5 * MIB :])]
            ]
            client.complete_multipart_upload(**target, MultipartUpload={"Parts": parts})
            fixture.expect_value({"pattern": "multipart\n", "size": len(value)}, "get lab-00:raw/multipart")
            target = {"Bucket": "raw", "Key": "unfinished"}
            target["UploadId"] = client.create_multipart_upload(**target)["UploadId"]
            client.upload_part(**target, PartNumber=1, Body=b"unfinished")
        finally:
            gateway.terminate()


def change_membership(fixture: Fixture, host: str) -> None:
    for command in ["user add alice --namespace private", "user add bob", "user revoke bob", "lab rotate-key"]:
        fixture.run_command(f"{command} --lab-dir pool/lab-00")
    fixture.run_command("lab create lab-06 --lab-dir pool/lab-06")
    addresses = f"--address {host}:7450 --listen {host}:7450 --metrics-listen {host}:7451"
    fixture.run_command(f"node add n00 {addresses} --lab-dir pool/lab-06")
    fixture.run_command("pool admit pool/lab-06/lab.toml -o files/admission.toml --lab-dir pool/lab-00")
    fixture.run_command("pool sign files/admission.toml --lab-dir pool/lab-01")
    fixture.run_command("lab join --pool pool/pool.toml --lab-dir pool/lab-06")
    fixture.run_command("dev start --dir pool lab-06.n00")
    fixture.wait_for_repair()
    fixture.replace_disks(["lab-05.n00"])
    fixture.wait_for_repair()


def fail_over_writer(fixture: Fixture) -> None:
    address = "lab-00:raw/failover"
    fixture.put_value(address)
    writer = fixture.workspace.read_rows(f"locate {address}")[0]["writer"]
    fixture.workspace.stop_node(writer, signal.SIGKILL)
    fixture.put_value(address)
    fixture.run_command(f"dev start --dir pool {writer}")
    first, second = fixture.workspace.read_rows(f"history {address}")
    assert first["counter"][0] < second["counter"][0], (first, second)


def fork_shard(fixture: Fixture, lab_index: int) -> str:
    """Makes the lab sign two values with one counter, and returns the id of the evidence."""
    workspace, lab = fixture.workspace, f"lab-{lab_index:02}"
    known_ids = {row["id"] for row in workspace.read_rows("evidence list")}
    operation = {"at_us": 0, "lab": lab_index, "op": "equivocate", "namespace": "raw", "key": "a", "size": 8, "seed": 1}
    subprocess.run(
        [workspace.binary.with_name("jesper-bench"), "replay", "--partial", "--dir", "pool", "/dev/stdin"],
        cwd=workspace.directory,
        input=json.dumps(operation).encode(),
        stdout=subprocess.DEVNULL,
        check=True,
    )
    (evidence_id,) = {str(row["id"]) for row in workspace.read_rows("evidence list")} - known_ids
    fixture.run_command(f"evidence export {evidence_id} -o files/{lab}.evidence")
    return evidence_id


def populate_main_pool(fixture: Fixture, host: str) -> None:
    (fixture.workspace.directory / "files").mkdir()
    write_records(fixture)
    write_synced_file(fixture)
    write_s3_objects(fixture)
    fixture.run_command("job submit --name indexes --array 0-9 --wrap 'printf $JESPER_TASK_INDEX' --wait")
    fixture.expect_value({"pattern": "0123456789", "size": 10}, "job results indexes")
    worker = max(fixture.workspace.read_rows("tier"), key=lambda row: row["accepted_count"])["lab"]
    fixture.run_command(f"tier {worker} --export files/tier.claim")
    change_membership(fixture, host)
    fail_over_writer(fixture)
    fixture.wait_for_repair()

    for lab in ["lab-01", "lab-02"]:
        fixture.run_command("namespace create raw --shared", lab)
        fixture.put_value(f"{lab}:raw/a")
    fixture.run_command(f"evidence resume {fork_shard(fixture, 1)}", "lab-01")
    fixture.put_value("lab-01:raw/a")
    fork_shard(fixture, 2)
    fixture.wait_for_repair("evidence", "forked_shard")

    fixture.run_command("get lab-00:raw/chunked --proof files/record.proof")
    fixture.workspace.try_command("get lab-00:raw/absent --proof files/absence.proof")
    fixture.run_command("ls lab-00:raw/samples/ --proof files/range.proof")
    fixture.run_command("history lab-00:raw/failover --proof files/history.proof")
    fixture.run_command("snapshot export paper --include-keys -o files/paper.snapshot")
    record_main_pool(fixture)


def record_main_pool(fixture: Fixture) -> None:
    for path in sorted((fixture.workspace.directory / "files").glob("*.*")):
        if path.suffix != ".toml":
            fixture.record_rows(f"verify files/{path.name} --pool pool/pool.toml")
    for namespace in ["raw", "private"]:
        fixture.record_rows(f"ls lab-00:{namespace}/")
        fixture.record_rows(f"ls lab-00:{namespace}/ --snapshot paper")
        for key in ["history", "deleted", "purged"]:
            fixture.record_rows(f"history lab-00:{namespace}/{key}")
        for arguments in ["absent", "deleted", "purged --version 1"]:
            fixture.expect_failure(f"get lab-00:{namespace}/{arguments}", 3)
    for command in [
        "history lab-00:raw/failover",
        "history lab-00:expired/cited",
        "history lab-01:raw/a",
        "stat lab-00:raw/multipart",
        "stat lab-00:private/tree/bin/run",
        "namespace list",
        "snapshot list lab-00",
        "job status indexes",
        "job results indexes",
        "evidence list",
        "pool labs",
        "node list",
        "user list --lab-dir pool/lab-00",
    ]:
        fixture.record_rows(command)
    for command in ["tier", "tier --recount"]:
        fixture.record_rows(command, ignored_fields=TIER_FIELDS)
    fixture.expect_failure("get lab-02:raw/a", 7)
    fixture.expect_failure("get lab-00:private/history --snapshot withdrawn", 3)
    fixture.expect_failure("get lab-00:raw/history", 8, "lab-00/users/bob")
    assert fixture.workspace.read_rows("status --lab lab-00")[0]["shard_count"] > 2
    assert all(any(fixture.workspace.directory.rglob(pattern)) for pattern in ["checkpoint", "*.packed"])
    # One data directory is that of a crashed process.
    fixture.workspace.stop_node("lab-04.n00", signal.SIGKILL)


def populate_forced_seal_pool(fixture: Fixture, _host: str) -> None:
    fixture.run_command("namespace create raw --shared")
    fixture.put_value("lab-00:raw/before")
    fixture.wait_for_repair()
    fixture.replace_disks(["lab-03.n00", "lab-04.n00", "lab-05.n00"])
    wait_until("a seal is forced", lambda: "possible_loss" in fixture.workspace.list_problem_kinds())
    fixture.wait_for_repair("possible_loss")
    fixture.expect_value(fixture.put_value("lab-00:raw/after"), "get lab-00:raw/after", "lab-01")
    fixture.run_command("accept-loss")
    fixture.record_rows("ls lab-00:raw/")


def write_trimmed_history(fixture: Fixture) -> None:
    address = "lab-00:short/counter"
    fixture.run_command("namespace create short --shared")
    for index in range(LONG_HISTORY_LENGTH):
        fixture.put_value(address, is_retained=index == LONG_HISTORY_LENGTH - 1)
    fixture.run_command(f"get {address} --version 5 --proof files/version.proof")
    # Only versions that are ten minutes old are trimmed, so the pool continues one day later.
    fixture.run_command("dev down --dir pool")
    os.environ["FAKETIME"] = "-1094d"
    fixture.run_command("dev up --dir pool --detach")
    fixture.run_command("namespace retention short 1s")

    def is_trimmed() -> bool:
        fixture.workspace.try_command("gc")
        return bool(fixture.workspace.read_rows(f"history {address}")[0]["trimmed_before"] == LONG_HISTORY_LENGTH)

    wait_until("the replaced versions are trimmed", is_trimmed)
    fixture.run_command(f"history {address} --proof files/trimmed.proof")
    fixture.expect_failure(f"get {address} --version 5", 3)


def write_appended_values(fixture: Fixture) -> None:
    pattern, path = "appended\n", fixture.workspace.directory / "appended"
    for namespace in ["raw", "granted"]:
        for version, size in enumerate([2 * MIB + 17, 2 * MIB + 5000], start=1):
            path.write_bytes(build_value(pattern, size))
            fixture.run_command(f"put appended lab-00:{namespace}/data/appended")
            command = f"get lab-00:{namespace}/data/appended --version {version}"
            fixture.expect_value({"pattern": pattern, "size": size}, command, "lab-01")
    path.unlink()
    fixture.expect_failure("get lab-00:granted/data/appended", 8, "lab-02")


def populate_additions_pool(fixture: Fixture, _host: str) -> None:
    """Writes what format 5 has added."""
    (fixture.workspace.directory / "files").mkdir()
    for arguments in ["create raw --shared", "create granted"]:
        fixture.run_command(f"namespace {arguments}")
    for arguments in ["grant granted lab-01", "grant granted lab-02", "revoke granted lab-02"]:
        fixture.run_command(f"namespace {arguments} --lab-dir pool/lab-00")
    fixture.run_command("pool amend --tier 0,3GB,300 -o files/amendment.toml --lab-dir pool/lab-00")
    fixture.run_command("pool sign files/amendment.toml --lab-dir pool/lab-01")
    write_appended_values(fixture)
    fixture.expect_value(fixture.put_value("lab-00:raw/data/cited"), "get lab-00:raw@paper/data/cited", "lab-03")
    fixture.run_command("snapshot create paper --namespace raw --prefix data/")
    fixture.run_command("snapshot export paper -o files/paper.snapshot")
    submit = "job submit --wait --output-prefix lab-00:raw"
    fixture.run_command(f"{submit}/first/ --name first --input lab-00:raw@paper/data/cited --wrap 'printf one > out'")
    fixture.run_command(f"{submit}/next/ --name next --after first --each lab-00:raw/first/ --wrap 'printf two > out'")
    fixture.expect_value({"pattern": "one", "size": 3}, "get lab-00:raw/first/0/out")
    write_trimmed_history(fixture)
    fixture.wait_for_repair()

    for name in ["version.proof", "trimmed.proof", "paper.snapshot"]:
        fixture.record_rows(f"verify files/{name} --pool pool/pool.toml")
    for command in [
        "history lab-00:short/counter",
        "ls lab-00:raw/",
        "ls lab-00:raw@paper/",
        "namespace grants granted",
        "pool settings",
        "job status next",
        "job results next",
    ]:
        fixture.record_rows(command)


def filter_archive_entry(entry: tarfile.TarInfo) -> tarfile.TarInfo | None:
    is_process_file = Path(entry.name).name in {"node.log", "node.pid"}
    return None if is_process_file else entry.replace(uid=0, gid=0, uname="", gname="", deep=False)


def create_fixture(
    binary: Path, output_path: Path, host: str, populate: Callable[[Fixture, str], None], options: str = ""
) -> None:
    with tempfile.TemporaryDirectory() as directory:
        fixture = Fixture(Workspace(binary, Path(directory)))
        fixture.run_command(
            f"dev up --dir pool --detach --hosts {host} --labs 6 --nodes-per-lab 1 --first-lab-nodes 2 --allow-native"
            " --limit split_record_count=40 --sponsor-count 2 --min-requesters 1 --tier 0,1GB,100 --tier 2,2GB,200"
            f" {options}"
        )
        try:
            populate(fixture, host)
            for value in fixture.values:
                expected = build_value(value["pattern"], value["size"])
                assert fixture.run_command(value["command"], value["user"]) == expected, value
        finally:
            fixture.run_command("dev down --dir pool")
        with tarfile.open(output_path.with_suffix(".tar.xz"), "x:xz", preset=9) as archive:
            for path in sorted(Path(directory).iterdir()):
                archive.add(path, path.name, filter=filter_archive_entry)
    values, commands = (",\n".join(map(json.dumps, rows)) for rows in [fixture.values, fixture.commands])
    manifest = f'{{"host": "{host}",\n"values": [\n{values}\n],\n"commands": [\n{commands}\n]}}\n'
    output_path.with_suffix(".json").write_text(manifest)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()
    binary = arguments.binary_directory.resolve() / "jesper"
    arguments.output_directory.mkdir()
    # Other development pools never select an address in 127.0.0.0/16. Each format has its own addresses in it.
    subnet = f"127.0.{int(arguments.output_directory.name.removeprefix('format-'))}"
    create_fixture(binary, arguments.output_directory / "main", f"{subnet}.11", populate_main_pool)
    output_path = arguments.output_directory / "forced-seal"
    create_fixture(binary, output_path, f"{subnet}.12", populate_forced_seal_pool, "--lab-sites 0,2,4")
    create_fixture(binary, arguments.output_directory / "additions", f"{subnet}.13", populate_additions_pool)


if __name__ == "__main__":
    main()
