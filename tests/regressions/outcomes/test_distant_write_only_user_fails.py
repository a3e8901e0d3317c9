"""A write-only user must get a confirmation in a new term if each reply takes 300 ms. `--control` adds `read`."""

import subprocess

from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, require, require_within


def test_distant_write_only_user_fails(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--limit=split_record_count=16", timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        # A put first reads its namespace's record, which would advance the watermark of a common shard.
        for index in range(20):
            pool.save_value(f"lab-00:raw/{index:02}", "1")
        addresses = ["lab-00:_namespaces/raw", "lab-00:raw/a"]
        require_within(lambda: len({pool.locate_key(address)["shard"] for address in addresses}) == 2, 120, "a split")
        permissions = "read,write" if is_control else "write"
        pool.run_checked("user", "add", "sensor", "--allow", permissions, "--lab-dir", pool.get_lab_directory())
        config = pool.get_config(user="sensor")
        require_within(lambda: pool.put_value("lab-00:raw/a", "1", config=config).returncode == 0, 60, "the first put")
        (writer,) = pool.list_lab_nodes("lab-00")
        pool.stop_node(writer)
        calls = "writev,sendto,sendmsg"
        options = [f"--trace={calls}", f"--inject={calls}:delay_enter=300ms", "--output=/dev/null"]
        pool.start_node(writer)
        pool.wait_until_healthy()
        pool.save_value("lab-00:raw/b", "1")
        tracer = subprocess.Popen(["strace", "-f", *options, f"-p{pool.processes[writer].pid}"], stderr=subprocess.PIPE)
        pool.clients.append(tracer)
        require(b"attached" in tracer.stderr.readline(), "strace did not attach")
        result = pool.put_value("lab-00:raw/a", "2", config=config)
        assert result.returncode == 0, describe_result(result)
