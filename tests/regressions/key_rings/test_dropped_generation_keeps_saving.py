"""Two copies of a lab directory run `user revoke` and `lab rotate-key` at the same time, while a client keeps writing.

No process is paused or killed. With --control the second command starts after the first has ended.
"""

import itertools
import shutil
import subprocess
import threading
import time

from regressions.harness.membership import add_users, copy_lab_directory
from regressions.harness.pool import Pool

MAX_ROUND_COUNT = 8


def check_concurrent_commands(is_control):
    import jesper  # Imported here, so that a missing package gives exit code 2.

    with Pool("--labs", "6", "--nodes-per-lab", "1", lab=None, is_json=False) as pool:
        pool.start_all()
        add_users(pool)
        first_copy, writer = copy_lab_directory(pool, "first-copy"), jesper.Client(pool.root / "bob" / "client.toml")
        saved_times, stop_event = {}, threading.Event()

        def write_values():
            for index in itertools.takewhile(lambda _: not stop_event.is_set(), range(100_000)):
                start_time = time.monotonic()
                try:
                    saved_times[writer.put(f"lab-00:raw/{index}", b"value").address] = start_time
                except jesper.JesperError:
                    time.sleep(0.05)

        thread = threading.Thread(target=write_values, daemon=True)
        thread.start()
        for round_index in range(MAX_ROUND_COUNT):
            user = f"user{round_index}"
            pool.run_checked("user", "add", user, "--lab-dir", first_copy)
            second_copy = shutil.copytree(first_copy, pool.root / f"second-copy-{round_index}")
            processes = []
            for arguments in [
                ("user", "revoke", user, "--lab-dir", second_copy),
                ("lab", "rotate-key", "--lab-dir", first_copy),
            ]:
                processes.append(
                    subprocess.Popen(
                        pool.build_command(*arguments), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
                    )
                )
                if is_control:
                    processes[-1].wait(60)
            print(f"round {round_index}: exit codes {[process.wait(60) for process in processes]}")
            time.sleep(0.5)
        end_time = time.monotonic()
        time.sleep(10)
        stop_event.set()
        thread.join(60)

        recovery_directory = pool.root / "recovered"
        recovery_directory.mkdir()
        for name in ["root.toml", "pool.toml"]:
            shutil.copy(first_copy / name, recovery_directory)
        pool.run_checked("user", "rotate", "admin", "--lab-dir", recovery_directory)
        results = jesper.Client(recovery_directory / "client.toml").get_many(list(saved_times), return_exceptions=True)
        errors = {address: result for address, result in zip(saved_times, results) if isinstance(result, Exception)}
        if other_errors := [error for error in errors.values() if not isinstance(error, jesper.PermissionDeniedError)]:
            raise other_errors[0]
        if errors:
            late_addresses = [address for address, start_time in saved_times.items() if start_time > end_time]
            return (
                f"expected all {len(saved_times)} saved values to be readable; got {len(errors)} undecryptable, including "
                f"{sum(address in errors for address in late_addresses)} of the {len(late_addresses)} written in the 10 s "
                f"after the last command ({next(iter(errors.values()))})"
            )
    return None


def test_dropped_generation_keeps_saving(is_control):
    violation = check_concurrent_commands(is_control)
    assert not violation, violation
