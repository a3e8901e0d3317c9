"""A task's scratch space holds a path beyond PATH_MAX when its worker is killed. The restarted worker must empty its
cache, which can hold other labs' private inputs. With `--control` the path is short.
"""

from regressions.harness.pool import Pool
from regressions.harness.support import require_within, wait_until

WORKER = "lab-02.n00"
PROGRAM = """
import os, signal, sys
os.chdir("/scratch")
for _ in range(20):
    os.mkdir("d" * int(sys.argv[1]))
    os.chdir("d" * int(sys.argv[1]))
open("/scratch/ready", "w").close()
signal.pause()
"""


def test_long_scratch_path_keeps_private_inputs(is_control):
    with Pool("--labs=6", "--nodes-per-lab=1", "--allow-native", timeout="60s") as pool:
        pool.start_all()
        pool.write_file("nest.py", PROGRAM)
        options = ["--scratch=16M", "--labs=lab-02", "--verify=none"]
        pool.run_checked("job", "submit", "nest.py", 100 if is_control else 250, *options)
        cache = pool.get_data_directory(WORKER) / "jobs/scratch"
        require_within(lambda: list(cache.glob("*/scratch/ready")), 120, "the task's directories")
        pool.stop_node(WORKER)
        old_entries = set(cache.iterdir())
        pool.start_node(WORKER)
        assert wait_until(lambda: old_entries.isdisjoint(cache.iterdir()), 60), pool.read_log(WORKER)[-500:]
