import subprocess

from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, write_files


def test_sync_refuses_copy_of_mount_point(is_control):
    """A second client downloads a tree, deletes a file and uploads. With `--control`, the origin is no mount point."""
    with Pool(timeout="60s", is_json=False) as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        origin, copy, config = pool.root / "origin", pool.root / "copy", pool.create_client("lab-00")
        origin.mkdir()
        if not is_control:
            subprocess.run(["mount", "-t", "tmpfs", "tmpfs", origin], check=True)
            pool.mounts.append(origin)
        write_files(origin, {"a": "first", "b": "second"})
        pool.run_checked("sync", origin, "lab-00:raw/data")
        pool.run_checked("sync", "lab-00:raw/data", copy, config=config)
        (copy / "a").unlink()
        result = pool.run_command("sync", "--delete", copy, "lab-00:raw/data", config=config)
        assert result.returncode == 0, describe_result(result)
