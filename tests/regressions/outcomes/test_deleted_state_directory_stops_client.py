"""A running client must continue after its state directory is deleted. `--control` deletes nothing."""

import shutil

import jesper

from regressions.harness.pool import Pool


def test_deleted_state_directory_stops_client(is_control):
    with Pool(timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        config = pool.create_client("lab-00")
        client, state_directory = jesper.Client(config, timeout=60), config.parent / "state"
        client.put("lab-00:raw/a", b"first")
        for operation in (lambda: client.put("lab-00:raw/a", b"second"), lambda: client.get("lab-00:raw/a")):
            if not is_control:
                shutil.rmtree(state_directory)
            assert operation().version == 2
            assert list(state_directory.rglob("*.head")), "the operation stored no watermark"
