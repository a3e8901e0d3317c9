"""The keys "a", "aa", "aaa" and so on are put until one is refused at the tree depth limit, and are then purged.
Only keys that are long prefixes of each other may be refused, so "results/1.csv" must be saved.

With `--control` the nested keys stop at 100 bytes.
"""

import jesper
import pytest

from regressions.harness.pool import Pool
from regressions.harness.support import require


@pytest.mark.xfail(reason="keys at the depth limit block unrelated ones")
def test_deep_keys_block_namespace(is_control):
    with Pool("--labs", "6", "--nodes-per-lab", "1", timeout="60s") as pool:
        pool.start_all()
        client = jesper.Client(str(pool.directory / "lab-00" / "client.toml"))
        client.create_namespace("raw", shared=True)
        for length in range(1, 101 if is_control else 1025):
            try:
                client.put(f"lab-00:raw/{'a' * length}", b"v")
            except jesper.InvalidArgumentError as error:
                print(f"the key of {length} bytes is refused: {error}")
                break

        def put_short_key(stage):
            result = pool.run_command("put", "-", "lab-00:raw/results/1.csv", input_text="v")
            print(f"{stage}: exit code {result.returncode} {result.stderr.strip()}")
            return result

        first_result = put_short_key("beside the nested keys")
        if first_result.returncode == 0:
            return
        pool.run_checked("rm", "-r", "--purge", "lab-00:raw/")
        put_short_key("after their purge")
        pool.run_checked("namespace", "delete", "raw")
        pool.run_checked("namespace", "create", "raw", "--shared")
        result = put_short_key("after the namespace is deleted and created again")
        require((result.returncode in (0, 2)), f"put exited with {result.returncode}: {result.stderr}")
        assert result.returncode != 2, (
            f"expected results/1.csv to be saved, at the latest in the empty namespace; got exit code 2: {result.stderr.strip()}"
        )
