"""Retention must free the headers of expired versions, and every interface must then show them as trimmed."""

import subprocess

import jesper
import pytest

from regressions.harness.clock_faults import build_clock_environment, shift_clock
from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, require, require_within, wait_until

# A long key makes the headers the largest part of the usage.
KEY = "/".join(["k" * 199] * 5)
ADDRESS = f"lab-00:raw/{KEY}"
VERSION_COUNT = 40
HISTORY_BYTES = VERSION_COUNT * (256 + len(KEY))
# Only links that are ten minutes old can be trimmed.
CLOCK_OFFSET_SECONDS = -900


def write_old_history(pool):
    def run_client(*arguments, value=""):
        command, environment = pool.build_command(*arguments), build_clock_environment(CLOCK_OFFSET_SECONDS)
        result = subprocess.run(command, env=environment, input=value, capture_output=True, text=True, cwd=pool.root)
        require(result.returncode == 0, describe_result(result))

    for node in pool.nodes:
        shift_clock(pool, node, CLOCK_OFFSET_SECONDS)
    pool.start_all()
    run_client("namespace", "create", "raw", "--shared")
    for version in range(1, VERSION_COUNT + 1):
        run_client("put", "-", ADDRESS, value=f"value {version}")
        if version == VERSION_COUNT - 1:
            run_client("snapshot", "create", "pinned")
    run_client("history", ADDRESS, "--proof", "old.proof")
    run_client("watch", "lab-00:raw/", "--once", "--cursor", "cursor")
    pool.stop_nodes(pool.nodes)
    pool.environments.clear()
    pool.start_all()


def check_commands(pool, first_version):
    rows = pool.query_checked("history", ADDRESS, "--proof", "history.proof")
    assert [row["version"] for row in rows] == list(range(first_version, VERSION_COUNT + 1))
    assert {row["trimmed_before"] for row in rows} == {first_version}
    text = pool.run_checked("history", ADDRESS, is_json=False).stdout
    assert text.startswith(f"versions 1 to {first_version - 1} are trimmed")
    for arguments in [
        ("get", ADDRESS, "--version", 5, "--proof", "version.proof"),
        ("restore", ADDRESS, "--version", 5),
        ("restore", "-r", "lab-00:raw/", "--before", "1d", "--delete", "--trust-dates"),
    ]:
        result = pool.run_command(*arguments)
        assert result.returncode == 3 and "is trimmed" in result.stderr, describe_result(result)
    for name, expected in [("old.proof", None), ("history.proof", first_version), ("version.proof", first_version)]:
        (row,) = pool.query_checked("verify", name)
        assert (row["kind"], row["trimmed_before"]) == ("record", expected), row
    assert pool.query_checked("watch", "lab-00:raw/", "--once", "--cursor", "cursor") == []
    pool.run_checked("snapshot", "export", "pinned", "-o", "export")
    pool.run_checked("snapshot", "verify", "export", "--pool", "pool/pool.toml", "--extract", "extracted")
    assert (pool.root / "extracted/raw" / KEY).read_text() == "value 39"


def check_python(pool, first_version):
    client = jesper.Client(pool.get_config(), timeout=60)
    assert {info.trimmed_before for info in client.history(ADDRESS)} == {first_version}
    with pytest.raises(jesper.NotFoundError) as error:
        client.get(ADDRESS, version=5)
    assert (error.value.state, error.value.version) == ("trimmed", 5)
    for name in ["history.proof", "version.proof"]:
        proof = jesper.verify_proof(pool.root / name, pool.directory / "pool.toml")
        assert proof.objects[0].trimmed_before == first_version


def test_expired_history_keeps_quota(is_control):
    """The control has no retention period, and requires the whole history."""
    with Pool(timeout="60s") as pool:
        results = []

        def get_usage():
            return pool.get_status().get("quota", {}).get("used_bytes", 0)

        def is_trimmed():
            results.append(describe_result(pool.run_command("gc")))
            # Up to three expired versions before the pinned one are too few for a further trim.
            return len(pool.query_checked("history", ADDRESS)) <= 5

        write_old_history(pool)
        assert not is_trimmed() and len(pool.query_checked("history", ADDRESS)) == VERSION_COUNT
        if is_control:
            return
        require_within(lambda: get_usage() > HISTORY_BYTES, 60, "the usage")
        pool.run_checked("namespace", "retention", "raw", "1s")
        assert wait_until(is_trimmed, 60), f"no trim after {list(dict.fromkeys(results))}"
        assert wait_until(lambda: 0 < get_usage() < HISTORY_BYTES, 60), f"the usage is {get_usage()}"
        first_version = pool.query_checked("history", ADDRESS)[0]["version"]
        check_commands(pool, first_version)
        check_python(pool, first_version)
