"""Jobs from Python."""

import asyncio
import dataclasses
import pickle
import uuid
from datetime import timedelta

import pytest

import jesper
from jesper.jobs import _Waiter


def test_pipeline_reports_progress_logs_and_results(client, root, tmp_path):
    client.put_many([(f"{root}/in/{name}", value) for name, value in [("a", b"1"), ("b", b"2")]])
    program = tmp_path / "scale.py"
    program.write_text(
        "import os, sys\n"
        "value = int(open(os.environ['JESPER_TASK_INPUT']).read())\n"
        "print('read', value)\n"
        "open('value', 'w').write(f\"{value * int(sys.argv[2]) + int(os.environ['OFFSET'])}\\n\")\n"
    )
    scale = client.submit_job(
        program,
        arguments=["--factor", 10],
        each=f"{root}/in/",
        output_prefix=f"{root}/out/",
        export={"OFFSET": 5},
        time=timedelta(minutes=5),
        mem=256,
        labs=["lab-01", "lab-02", "lab-03"],
    )
    merge = client.submit_job(wrap="cat /input/scaled/*/value", input={"scaled": f"{root}/out/"}, after=scale)
    statuses = []
    assert scale.wait(on_progress=statuses.append) == statuses[-1]
    assert (statuses[-1].state, statuses[-1].accepted_count) == ("completed", 2)
    assert scale.read_logs() == {0: "read 1\n", 1: "read 2\n"}
    second = scale.list_results()[1]
    assert (second.input_address, second.output_addresses) == (f"{root}/in/b", [f"{root}/out/b/value"])
    assert second.is_confirmed and second.worker[:6] in {"lab-01", "lab-02", "lab-03"}
    pickle.loads(pickle.dumps(merge)).wait()
    assert client.get(merge.list_results()[0].stdout_address).value == b"15\n25\n"
    assert client.get_job(scale.id[:12]).id == scale.id
    assert {scale.id, merge.id} <= {status.id for status in client.list_jobs()}


def test_progress_ends_with_the_final_status():
    """A job is still running between its last task and its saved outcome."""
    running = jesper.JobStatus("0", "fit", "running", 1, 1, 0, 0, 0, None, None, None)
    completed, reported = dataclasses.replace(running, state="completed"), []
    waiter = _Waiter(None, reported.append)
    assert [waiter.handle_status(status) for status in [running, running, completed]] == [False, False, True]
    assert reported == [running, completed]


def test_python_and_the_command_line_build_the_same_job(client, pool, tmp_path):
    program = tmp_path / "sweep.sh"
    program.write_text(f"#SBATCH --partition=short --mem=100M\necho {uuid.uuid4()}")
    with pytest.warns(UserWarning, match="--partition has no effect"):
        job = client.submit_job(program, array=range(2, 7, 2), verify="none", cpus=1, discard_files=False)
    rows = pool.read_rows("job", "submit", program, "--array=2-6:2", "--verify=none", "--wait")
    assert rows[0]["job_id"] == job.id
    assert [result.index for result in job.list_results()] == [2, 4, 6]


def test_failures_and_timeouts_raise(client):
    failing = client.submit_job(wrap=f"printf 'no \\033[0m{uuid.uuid4()}' >&2; exit 3", attempts=1)
    with pytest.raises(jesper.JobFailedError, match=r"status 3\n  no \\x1b") as raised:
        failing.wait()
    assert raised.value.status.first_failure.index == 0
    with pytest.raises(jesper.NotFoundError, match="0 of 1 tasks"):
        failing.list_results()
    assert failing.list_results(partial=True) == []
    failing.delete()
    assert failing.get_status().state == "deleted"

    unschedulable = client.submit_job(wrap=f"echo {uuid.uuid4()}", mem="1T")
    with pytest.raises(TimeoutError):
        unschedulable.wait(timeout=0.2)
    with pytest.raises(jesper.UnavailableError):
        unschedulable.list_results()
    unschedulable.cancel()
    with pytest.raises(jesper.JobFailedError, match="cancelled"):
        unschedulable.wait()


@pytest.mark.parametrize(
    ("options", "error", "message"),
    [
        ({"memory": 1}, TypeError, "memory"),
        ({"mem": "much"}, jesper.InvalidArgumentError, "--mem"),
        ({"program": "a.py"}, jesper.InvalidArgumentError, "either program or wrap"),
        ({"labs": []}, jesper.InvalidArgumentError, "lab"),
        ({"array": range(0)}, jesper.InvalidArgumentError, "--array"),
        ({"after": "missing"}, jesper.NotFoundError, "missing"),
        ({"output_prefix": "lab-01:raw/"}, jesper.PermissionDeniedError, "only to lab-00"),
    ],
)
def test_invalid_options_are_refused(client, options, error, message):
    with pytest.raises(error, match=message):
        client.submit_job(wrap="true", **options)


def test_asyncio_job(root):
    async def run_job():
        async with jesper.AsyncClient(timeout=60) as client:
            job = await client.submit_job(wrap="echo log; echo 1 > a", output_prefix=root)
            assert (await job.wait()).state == "completed"
            return await job.read_logs(), (await job.list_results())[0].files

    assert asyncio.run(run_job()) == ({0: "log\n"}, {"a": f"{root}/0/a"})
