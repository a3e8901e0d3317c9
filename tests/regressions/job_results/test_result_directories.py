"""A download holds the files of one job, changes nothing if it fails, and stays inside its directory."""

import jesper

from regressions.harness.pipelines import read_files, start_job_pool, submit_job


def run_job(pool, name, *flags):
    submit_job(pool, name, f"printf {name} > result", f"--output-prefix=lab-00:work/{name}/", "--wait", *flags)


def download_results(pool, name, *flags):
    return pool.run_command("job", "results", name, "-o", "results", *flags)


def test_results_directory_mixes_jobs(is_control):
    """With --control the second job replaces every file."""
    with start_job_pool() as pool:
        run_job(pool, "first", "--array=0-3")
        run_job(pool, "second", "--array=0-3" if is_control else "--array=0-1")
        pool.write_file("results/notes.txt", "notes")
        assert [download_results(pool, "first", f"--task={tasks}").returncode for tasks in ("0-1", "2-3")] == [0, 0]
        assert download_results(pool, "second").returncode == (0 if is_control else 2)
        try:
            jesper.Client(str(pool.get_config())).get_job("second").download_results(pool.root / "results")
        except jesper.InvalidArgumentError:
            assert not is_control
        expected = {f"{index}/result": "second" if is_control else "first" for index in range(4)}
        assert read_files(pool.root / "results") == expected | {"notes.txt": "notes"}


def test_results_directory_is_half_replaced(is_control):
    """With --control no file is purged."""
    with start_job_pool() as pool:
        run_job(pool, "first", "--array=0-29")
        run_job(pool, "second", "--array=0-29")
        assert download_results(pool, "first").returncode == 0
        if not is_control:
            pool.run_checked("rm", "--purge", "lab-00:work/second/29/result")
        assert download_results(pool, "second").returncode == (0 if is_control else 3)
        expected = {f"{index}/result": "second" if is_control else "first" for index in range(30)}
        assert read_files(pool.root / "results") == expected


def test_results_write_through_symbolic_link(is_control):
    """With --control the directory has no link."""
    with start_job_pool() as pool:
        outside_path = pool.write_file("reference/index", "original")
        (pool.root / "results/0").mkdir(parents=True)
        if not is_control:
            (pool.root / "results/0/reference").symlink_to(outside_path.parent)
        command = "mkdir reference; printf task > reference/index"
        submit_job(pool, "fit", command, "--output-prefix=lab-00:work/out/", "--wait")
        assert download_results(pool, "fit").returncode == (0 if is_control else 2)
        assert outside_path.read_text() == "original"


def test_listed_address_reads_file_of_another_job(is_control):
    """With --control no later job replaces the file."""
    with start_job_pool() as pool:
        for name in ["first"] if is_control else ["first", "second"]:
            submit_job(pool, name, f"printf {name} > result", "--output-prefix=lab-00:work/out/", "--wait")
        assert pool.run_command("job", "results", "first").returncode == (0 if is_control else 5)
        client = jesper.Client(str(pool.get_config()))
        job = client.get_job("first")
        try:
            assert client.get(job.list_results()[0].files["result"]).value == b"first"
        except jesper.ConflictError:
            assert not is_control
        job.download_results(pool.root / "results")
        assert read_files(pool.root / "results") == {"0/result": "first"}


def test_snapshot_input_has_current_address(is_control):
    """With --control the key is not replaced."""
    with start_job_pool() as pool:
        pool.save_value("lab-00:work/data/sample", "cited")
        pool.run_checked("snapshot", "create", "v1", "--namespace=work")
        if not is_control:
            pool.save_value("lab-00:work/data/sample", "later")
        submit_job(pool, "copy", 'cat "$JESPER_TASK_INPUT"', "--each=lab-00:work@v1/data/", "--wait")
        (row,) = pool.query_checked("job", "results", "copy")
        client = jesper.Client(str(pool.get_config()))
        assert client.get(row["input"], version=row.get("input_version")).value == b"cited"
        assert client.get_job("copy").list_results()[0].input_version == row["input_version"]
