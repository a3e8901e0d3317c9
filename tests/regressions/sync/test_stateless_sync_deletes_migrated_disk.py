import subprocess

from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, write_files


def test_stateless_sync_deletes_migrated_disk(is_control):
    """A directory moves to its own disk after an upload. With `--control`, the first upload follows the move."""
    with Pool(timeout="60s", is_json=False) as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        source, mount_point = pool.root / "source", pool.root / "source/disk"
        write_files(source, {"notes": "text", "disk/a": "first", "disk/b": "second"})
        if not is_control:
            pool.run_checked("sync", "--delete", source, "lab-00:raw/")
        mount_point.rename(pool.root / "previous")
        mount_point.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", mount_point], check=True)
        subprocess.run(["cp", "-a", f"{pool.root}/previous/.", mount_point], check=True)
        pool.run_checked("sync", "--delete", source, "lab-00:raw/")
        subprocess.run(["umount", mount_point], check=True)
        mount_point.rmdir()
        result = pool.run_command("sync", "--delete", source, "lab-00:raw/", config=pool.create_client("lab-00"))
        assert pool.get_value("lab-00:raw/disk/a", None, "60s") == (0, "first"), describe_result(result)
