"""Three replicas of a shard stop, and the lab of one is removed without `--force`. `--control` stops only that one."""

from regressions.harness.membership import require_lab_success, run_lab_command
from regressions.harness.pool import Pool
from regressions.harness.support import describe_result


def test_removal_of_stopped_lab_skips_copy_check(is_control):
    with Pool("--labs=9", "--nodes-per-lab=1", "--sponsor-count=2") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        pool.save_value("lab-00:raw/a", "saved")
        replicas = pool.locate_key("lab-00:raw/a")["replicas"]
        labs = [node.split(".")[0] for node in replicas]
        pool.wait_until_healthy()
        pool.stop_nodes(replicas[: 1 if is_control else 3])
        require_lab_success(pool, pool.get_lab_directory(), "pool", "remove", labs[0], "-o", "removal.toml")
        result = run_lab_command(pool, pool.get_lab_directory(labs[-1]), "pool", "sign", "removal.toml")
        assert result.returncode == 0 if is_control else "fewer than three copies" in result.stderr, describe_result(
            result
        )
