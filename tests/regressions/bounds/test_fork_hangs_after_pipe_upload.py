"""`fork` must work while, or after, `put_file` waits for a pipe, and Ctrl-C must end a waiting call.

`--control` uploads the pipe with `put_stream`.
"""

import signal
import subprocess
import sys

import jesper

from regressions.harness.pool import Pool

PROGRAM_SOURCE = """
import multiprocessing, os, sys, threading, time, jesper
config, pipe_path, is_control = sys.argv[1:]
client = jesper.Client(config)
os.mkfifo(pipe_path)

def upload_pipe():
    try:
        if is_control == "True":
            client.put_stream("lab-00:raw/output", open(pipe_path, "rb", buffering=0))
        else:
            client.put_file("lab-00:raw/output", pipe_path)
    except (jesper.JesperError, OSError):
        open(pipe_path, "rb").read()

def write_pipe():
    with open(pipe_path, "wb") as pipe:
        pipe.write(b"12.5")

thread = threading.Thread(target=upload_pipe)
thread.start()
time.sleep(1)
multiprocessing.get_context("fork").Process(target=write_pipe).start()
thread.join()
"""


def check_fork(pool, is_control):
    jesper.Client(str(pool.get_config())).create_namespace("raw")
    program = subprocess.Popen(
        [sys.executable, "-c", PROGRAM_SOURCE, str(pool.get_config()), pool.root / "pipe", str(is_control)],
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )
    try:
        assert program.wait(30) == 0
        return []
    except subprocess.TimeoutExpired:
        program.send_signal(signal.SIGINT)
    try:
        program.wait(10)
        return ["expected the fork to return; got a hang of 30 s"]
    except subprocess.TimeoutExpired:
        program.kill()
        return ["expected the fork to return; got a hang of 40 s that Ctrl-C does not end"]


def test_fork_hangs_after_pipe_upload(is_control):
    with Pool() as pool:
        pool.start_all()
        violation = check_fork(pool, is_control)
    assert not violation, violation
