"""`repair` and `accept-loss` must tell a missing quorum from a read that fails for another reason."""

from regressions.harness.membership import require_lab_success
from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, require, require_within, wait_until
from regressions.harness.traces import fork_shard

ADDRESS = "lab-00:raw/a"


def add_operator(pool, *arguments):
    require_lab_success(pool, pool.get_lab_directory(), "user", "add", "operator", *arguments)
    return pool.get_config(user="operator")


def save_versions(pool, version_count):
    pool.run_checked("namespace", "create", "raw")
    for index in range(version_count):
        pool.save_value(ADDRESS, f"value {index}")


def erase_replicas(pool):
    replicas = pool.locate_key(ADDRESS)["replicas"]
    pool.stop_nodes(replicas)
    for node in replicas:
        pool.erase_disk(node)
    pool.start_nodes(replicas)
    pool.wait_until_listening(replicas)


def repair_range(pool, config):
    """Returns whether the range continues empty. The owner repairs it only once it knows all new incarnations."""
    reader = pool.create_client("lab-00")

    def attempt_repair():
        print(describe_result(pool.run_command("repair", "--force", config=config, timeout="3s")))
        exit_code, text = pool.get_value(ADDRESS, reader, "1s")
        # A command that times out after its request leaves the loss unaccepted.
        return exit_code == 3 or "accept-loss" in text

    return wait_until(attempt_repair, 90)


def test_repair_ignores_denied_read(is_control):
    """A key with only `admin` cannot tell which shards need a repair. --control adds `read`."""
    with Pool("--labs=7", "--nodes-per-lab=1", timeout="30s") as pool:
        pool.start_all()
        config = add_operator(pool, "--allow", "admin,read" if is_control else "admin")
        save_versions(pool, 1)
        erase_replicas(pool)
        if is_control:
            assert repair_range(pool, config), "`repair --force` has not repaired the range"
        else:
            result = pool.run_command("repair", "--force", config=config)
            assert result.returncode == 8 and "read" in result.stderr, describe_result(result)


def test_repair_keeps_fork(is_control):
    """Only `evidence resume` may end a fork."""
    with Pool("--labs=7", "--nodes-per-lab=1", timeout="30s") as pool:
        pool.start_all()
        config = add_operator(pool, "--allow", "admin,read")
        pool.run_checked("namespace", "create", "raw", "--shared")
        pool.save_value(ADDRESS, "value")
        require(fork_shard(pool, 0, "raw", "other-key"), "the fork caused no evidence")
        require_within(lambda: pool.get_value(ADDRESS, None)[0] == 7, 60, "the fork to stop the shard")
        rows = pool.query_checked("repair", "--force", config=config, timeout="10s")
        assert rows == [{"unavailable_shard_count": 0}]
        assert pool.get_value(ADDRESS, None, "30s")[0] == 7


def test_scoped_key_reports_false_repair(is_control):
    """A key with a namespace scope cannot check a shard. --control omits the scope."""
    with Pool(timeout="30s") as pool:
        pool.start_all()
        config = add_operator(pool, "--allow=admin,read", *([] if is_control else ["--namespace=raw"]))
        for arguments in [["repair", "--force"], ["accept-loss"]]:
            result = pool.run_command(*arguments, config=config)
            assert result.returncode == (0 if is_control else 8), describe_result(result)


def check_acceptance(is_control, version_count):
    with Pool("--labs=7", "--nodes-per-lab=1", timeout="30s") as pool:
        pool.start_all()
        save_versions(pool, version_count)
        erase_replicas(pool)
        require(repair_range(pool, pool.create_client("lab-00")), "the range was not repaired")
        pool.run_checked("accept-loss", config=pool.create_client("lab-00"))
        config = pool.create_client("lab-00") if is_control else pool.get_config()
        result = pool.run_command("accept-loss", config=config)
        assert result.returncode == 0 and not result.stderr, describe_result(result)


def test_accept_loss_reports_false_no_quorum(is_control):
    """The admin's watermark holds a lost write. --control uses an empty state directory."""
    check_acceptance(is_control, 1)


def test_accept_loss_after_many_lost_writes(is_control):
    """The watermark's sequence exceeds that of the repaired shard. --control uses an empty state directory."""
    check_acceptance(is_control, 20)
