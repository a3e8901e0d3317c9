"""`sync` must copy a file whose contents differ, also if the values were saved by `put` and have equal sizes."""

import itertools

from regressions.harness.pool import Pool
from regressions.harness.support import MissedTriggerError, write_files


def check_sync(is_control):
    with Pool(is_text=False) as pool:
        pool.start_all()
        pool.query_checked("namespace", "create", "raw")
        contents = {f"run{index:02}": f"the measurement of run {index:02}\n".encode() for index in range(32)}
        write_files(pool.root / "inputs", contents)
        # Concurrent puts, as from `xargs -P`, share commits. The control saves one value after the other.
        for attempt_index in range(20):
            prefix, puts = f"batch{attempt_index}", []
            for run in contents:
                puts.append(pool.start_command("put", pool.root / "inputs" / run, f"lab-00:raw/{prefix}/{run}/data"))
                if is_control:
                    puts[-1].wait()
            if any(put.wait() for put in puts):
                raise RuntimeError("a put failed")
            rows = pool.query_checked("ls", f"lab-00:raw/{prefix}/")
            pairs = [
                pair
                for pair in itertools.combinations(rows, 2)
                if is_control or pair[0]["counter"][:2] == pair[1]["counter"][:2]
            ]
            if pairs:
                break
        else:
            raise MissedTriggerError("no two puts shared a commit")
        first, second = (row["key"].split("/")[1] for row in pairs[0])
        failures = []

        # Download: one working directory receives first one run and then another.
        work = pool.root / "work"
        pool.query_checked("sync", f"lab-00:raw/{prefix}/{first}", work)
        summary = pool.query_checked("sync", "--delete", f"lab-00:raw/{prefix}/{second}", work)[0]
        if (work / "data").read_bytes() != contents[second]:
            failures.append(
                f"download of {second}: expected {contents[second]}, got {(work / 'data').read_bytes()} "
                f"with exit code 0 and unchanged_count {summary['unchanged_count']}"
            )

        # Upload: two mislabelled runs are exchanged in a downloaded copy.
        copy = pool.root / "copy"
        pool.query_checked("sync", f"lab-00:raw/{prefix}", copy)
        (copy / first).rename(copy / "temporary")
        (copy / second).rename(copy / first)
        (copy / "temporary").rename(copy / second)
        summary = pool.query_checked("sync", copy, f"lab-00:raw/{prefix}")[0]
        stored = pool.run_command("get", f"lab-00:raw/{prefix}/{first}/data").stdout
        if stored != contents[second]:
            failures.append(
                f"upload of {first}/data: expected {contents[second]}, got {stored} "
                f"with exit code 0 and copied_count {summary['copied_count']}"
            )
        return "; ".join(failures)


def test_sync_skips_different_contents(is_control):
    violation = check_sync(is_control)
    assert not violation, violation
