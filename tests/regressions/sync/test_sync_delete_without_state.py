"""`sync --delete` runs without its earlier state while another file system is mounted at the source."""

import subprocess

from regressions.harness.pool import Pool


def check_sync(is_control):
    with Pool("--labs", 6, "--nodes-per-lab", 1) as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "data", "--shared")
        source = pool.root / "source"
        source.mkdir()
        for names, config in (
            (["a", "b", "c"], None),
            (["other"], None if is_control else pool.create_client("lab-00")),
        ):
            subprocess.run(["mount", "-t", "tmpfs", "tmpfs", source], check=True)
            pool.mounts.append(source)
            for name in names:
                (source / name).write_text(name)
            result = pool.run_command("sync", "--delete", source, "lab-00:data/", config=config)
            print(result.returncode, result.stdout[-300:], result.stderr[-300:])
        deleted = [
            name for name in "abc" if pool.get_value(f"lab-00:data/{name}", pool.create_client("lab-00"))[0] == 3
        ]
        if deleted:
            return f"expected no deletion without --force, got the deleted keys {deleted}"


def test_sync_delete_without_state(is_control):
    violation = check_sync(is_control)
    assert not violation, violation
