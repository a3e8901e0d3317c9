"""Two copies of a lab directory revoke and rotate one user. `--control` runs both orders in sequence."""

import time
from concurrent.futures import ThreadPoolExecutor

from regressions.harness.membership import copy_lab_directory, require_lab_success, run_lab_command
from regressions.harness.pool import Pool


def test_concurrent_rotation_undoes_revocation(is_control):
    with Pool() as pool, ThreadPoolExecutor(1 if is_control else 2) as executor:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        directories, revoked = {verb: copy_lab_directory(pool, verb) for verb in ("revoke", "rotate")}, []
        for index in range(12):
            name, verbs = f"user-{index}", sorted(directories, reverse=index % 2 == 1)
            require_lab_success(pool, pool.get_lab_directory(), "user", "add", name)
            results = executor.map(lambda verb: run_lab_command(pool, directories[verb], "user", verb, name), verbs)
            if dict(zip(verbs, results, strict=True))["revoke"].returncode == 0:
                revoked.append(name)
        time.sleep(3)
        pool.save_value("lab-00:raw/a", "secret")
        get_config = lambda name: directories["rotate"] / "users" / name / "client.toml"
        readers = [name for name in revoked if pool.get_value("lab-00:raw/a", get_config(name)) == (0, "secret")]
        assert not readers, f"{len(readers)} of {len(revoked)} revoked users decrypt a later value"
