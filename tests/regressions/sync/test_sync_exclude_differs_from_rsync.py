"""`sync --exclude` must copy and delete exactly the files that rsync does. `--control` uses only plain names."""

import shutil
import subprocess

from regressions.harness.pool import Pool
from regressions.harness.support import write_files

DIRECTORIES = ["", "results/", "run1/results/", "results/deep/", "raw/", "raw/day1/", "x/raw/day1/", "{old}/", "a/b/c/"]
NAMES = ["table.csv", "scan.tif", ".hidden", "A1", "b2", "é", "a*b", "a\\b", "[x]", "-", "cache"]
PATHS = [directory + name for directory in DIRECTORIES for name in NAMES] + ["d/cache/file", "a/c/file"]
PATTERNS = r"""
    results/*.csv /results/*.csv results/ /results results/* results/** results/*** results/*/ run1/results
    /raw/**.tif raw/**.tif raw/**/*.tif **/raw/*.tif /**/raw **.tif **/A1 ** /* */ /*/ */*/b2 a/**/c a/**c a**c
    {old} {old}/* cache cache/ .* ?1 ? ?? é [ab]2 [!a-z]1 [^A]1 [[:upper:]][[:digit:]] [a-] []x[]x] a[/]b
    \[x] a\*b a\b a\\* *\b
""".split()  # noqa: SIM905


def list_files(directory):
    return sorted(str(path.relative_to(directory)) for path in directory.rglob("*") if path.is_file())


def test_sync_exclude_differs_from_rsync(is_control):
    with Pool(timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw", "--shared")
        pool.save_value("lab-00:raw/empty/sentinel", "value")
        source, differences = pool.root / "source", []
        write_files(source, dict.fromkeys(PATHS, "contents"))
        for index, pattern in enumerate(["cache", "A1"] if is_control else PATTERNS):
            copy, address = pool.root / f"copy-{index}", f"lab-00:raw/{index}/"
            subprocess.run(["rsync", "-r", f"--exclude={pattern}", f"{source}/", copy], check=True)
            expected = list_files(copy)
            pool.run_checked("sync", source, address, f"--exclude={pattern}")
            uploaded = sorted(row["key"].split("/", 1)[1] for row in pool.query_checked("ls", address))
            shutil.copytree(source, copy, dirs_exist_ok=True)
            pool.run_checked("sync", "lab-00:raw/empty", copy, "--delete", f"--exclude={pattern}")
            deleted = sorted(set(PATHS) - set(list_files(copy)))
            if not expected == uploaded == deleted:
                differences.append((pattern, sorted(set(expected) ^ set(uploaded) | set(expected) ^ set(deleted))[:3]))
        assert not differences, differences
