import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import jesper

from regressions.harness.pool import Pool


def test_state_deletion_during_put_fails(is_control):
    """The state directory is deleted up to 100 times while a client writes. `--control` deletes nothing."""
    with Pool(timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        config = pool.create_client("lab-00")
        client, deadline, errors = jesper.Client(config, timeout=60), time.monotonic() + 10, []

        def write_values():
            while time.monotonic() < deadline:
                try:
                    client.put("lab-00:raw/a", b"value")
                except jesper.JesperError as error:
                    errors.append(error)

        future = ThreadPoolExecutor().submit(write_values)
        while not future.done():
            time.sleep(0.1)
            if not is_control:
                shutil.rmtree(config.parent / "state", ignore_errors=True)
        future.result()
        assert not errors, f"{len(errors)} puts failed on a healthy pool; the first: {errors[0]!r}"
