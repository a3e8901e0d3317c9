"""The only reachable replica has missed a write. Its answer must have a label, and be no older than a watermark."""

import re
import tomllib

import fsspec
import jesper
import pytest

from regressions.harness.network_faults import CLIENT_GROUP_ID, enable_firewall
from regressions.harness.pool import Pool
from regressions.harness.s3 import Gateway, call_s3

from .support import isolate_replica, stop_other_nodes

ADDRESS, CITED_ADDRESS = "lab-00:study/data/subject", "lab-00:study@v1/data/subject"
# Longer than twice the wait for a quorum, after which one replica answers.
REFUSAL_TIMEOUT_SECONDS = 3


def start_pool(pool):
    enable_firewall(pool)
    pool.start_all()
    pool.run_checked("namespace", "create", "study", "--shared")
    pool.save_value(ADDRESS, "v1")


def test_snapshot_sync_serves_purged_value_unlabelled(is_control):
    with Pool() as pool:
        start_pool(pool)
        pool.run_checked("snapshot", "create", "v1", "--namespace", "study")
        sync_arguments = ["sync", "lab-00:study@v1/data", pool.root / "copy"]
        if is_control:
            pool.run_checked(*sync_arguments)
            return
        replica = isolate_replica(pool, ADDRESS)
        pool.run_checked("rm", "--purge", ADDRESS, group_id=CLIENT_GROUP_ID, timeout="60s")
        stop_other_nodes(pool, replica)
        config = pool.create_client("lab-01")
        result = pool.run_checked("get", CITED_ADDRESS, config=config, timeout="60s")
        assert result.stdout == "v1" and "may be stale" in result.stderr, result
        assert jesper.Client(config, timeout=60).get(CITED_ADDRESS).is_stale

        timeout = f"{REFUSAL_TIMEOUT_SECONDS}s"
        for arguments in (
            sync_arguments,
            ["ls", "lab-00:study@v1/data/"],
            ["find", "lab-00:study@v1"],
            ["stat", CITED_ADDRESS],
        ):
            result = pool.run_command(*arguments, config=config, timeout=timeout)
            assert result.returncode == 4, result
        assert not (pool.root / "copy" / "subject").exists()
        with pytest.raises(jesper.UnavailableError):
            fsspec.filesystem("jesper", config=config, timeout=REFUSAL_TIMEOUT_SECONDS).ls("lab-00:study@v1/data")
        pool.command_defaults["config"] = config
        s3 = Gateway(pool, f"--timeout={timeout}").create_client()
        assert call_s3(s3.get_object, Bucket="lab-00.study.v1", Key="data/subject")[0] == 503


def test_user_rotate_drops_watermarks(is_control):
    with Pool() as pool:
        config, state_directory = pool.get_config(), str(pool.root / "watermarks")
        text = re.sub(r"state_directory = .*\n", "", config.read_text())
        config.write_text(f'state_directory = "{state_directory}"\ntimeout = "1m"\n{text}')
        start_pool(pool)
        replica = isolate_replica(pool, ADDRESS)
        pool.save_value(ADDRESS, "v2", group_id=CLIENT_GROUP_ID)
        if not is_control:
            pool.run_checked("user", "rotate", "admin", "--lab-dir", config.parent, group_id=CLIENT_GROUP_ID)
        settings = tomllib.loads(config.read_text())
        assert (settings["state_directory"], settings.get("timeout")) == (state_directory, "1m")
        stop_other_nodes(pool, replica)
        result = pool.run_command("get", "--allow-stale", ADDRESS, timeout=f"{REFUSAL_TIMEOUT_SECONDS}s")
        assert result.returncode != 0 and not result.stdout, result
