"""Recovers a lab from root.toml and pool.toml. The lab is an admitted one, or with --control a founder."""

import shutil

from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, wait_until


def admit_lab(pool, name):
    directory, certificate = pool.root / name, pool.root / "admission.toml"
    pool.run_checked("lab", "create", name, "--lab-dir", directory)
    pool.run_checked("node", "add", "n1", "--address", "127.0.0.1:7900", "--lab-dir", directory)
    pool.run_checked("pool", "admit", directory / "lab.toml", "-o", certificate, "--lab-dir", pool.get_lab_directory())
    pool.run_checked("pool", "sign", certificate, "--lab-dir", pool.get_lab_directory("lab-01"))
    pool.run_checked("lab", "join", "--pool", pool.directory / "pool.toml", "--lab-dir", directory)
    pool.node_directories[f"{name}.n1"] = directory / "nodes" / "n1"
    pool.start_node(f"{name}.n1")
    return directory


def check_recovery(is_control):
    with Pool("--labs", "7", "--nodes-per-lab", "1", "--sponsor-count", "2", lab=None, is_json=False) as pool:
        pool.start_all()
        admitted_directory = admit_lab(pool, "gauss")
        lab, directory = ("lab-02", pool.get_lab_directory("lab-02")) if is_control else ("gauss", admitted_directory)
        config = directory / "client.toml"
        wait_until(lambda: pool.run_command("namespace", "create", "raw", config=config).returncode == 0, 60)
        pool.run_checked("put", "-", f"{lab}:raw/a", config=config, input_text="private value")

        recovery_directory = pool.root / "recovered"
        recovery_directory.mkdir()
        for name in ["root.toml", "pool.toml"]:
            shutil.copy(directory / name, recovery_directory)
        result = pool.run_command("user", "rotate", "admin", "--lab-dir", recovery_directory)
        if result.returncode != 0:
            return f"expected `user rotate admin` to recover lab {lab} from root.toml and pool.toml; got {describe_result(result)}"
        result = pool.run_command("get", f"{lab}:raw/a", config=recovery_directory / "client.toml")
        if result.stdout != "private value":
            return f"expected the recovered client.toml to read {lab}:raw/a; got {describe_result(result)}"
    return None


def test_admitted_lab_cannot_recover(is_control):
    violation = check_recovery(is_control)
    assert not violation, violation
