"""Python programs whose write of "new" must survive an unclosed file, or the end of a transaction."""

import os
import subprocess
import sys

from regressions.harness.pool import Pool

ADDRESS = "lab-00:raw/a"


def check_program(program, is_control, permissions="read,write", expected="new", exit_code=0):
    with Pool(timeout="60s") as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        pool.save_value(ADDRESS, "old")
        pool.run_checked("user", "add", "alice", "--allow", permissions, "--lab-dir", pool.get_lab_directory())
        environment = os.environ | {"JESPER_CONFIG": str(pool.get_config(user="alice"))}
        source = f"import contextlib, fsspec, jesper\nPATH, IS_CONTROL = {ADDRESS!r}, {is_control}\n{program}"
        options = {"timeout": 120, "cwd": pool.root, "env": environment, "stderr": subprocess.PIPE, "text": True}
        result = subprocess.run([sys.executable, "-c", source], check=False, **options)
        assert result.returncode == exit_code, result.stderr
        assert (answer := pool.get_value(ADDRESS, None, "60s")) == (0, expected), answer
        return result.stderr


def test_cached_global_file_lost_at_exit(is_control):
    """A function makes the globals a cycle, which only the last collection frees. The control closes the file."""
    program = """
file = fsspec.filesystem("simplecache", target_protocol="jesper", cache_storage="cache").open(PATH, "w")
def write_row(text):
    file.write(text)
write_row("new")
if IS_CONTROL:
    file.close()
"""
    stderr = check_program(program, is_control, expected="new" if is_control else "old", exit_code=int(not is_control))
    assert (f"{ADDRESS!r} is not saved" in stderr) != is_control, stderr


def test_write_only_user_loses_file_at_exit(is_control):
    """The loss is reported. The control closes the file."""
    program = 'file = fsspec.filesystem("jesper").open(PATH, "w")\nfile.write("new")\nif IS_CONTROL: file.close()'
    stderr = check_program(program, is_control, "write", "new" if is_control else "old", exit_code=int(not is_control))
    assert (f"{ADDRESS!r} is not saved" in stderr) != is_control, stderr


def check_later_write(later_write, is_control):
    """`sys.exit` drops the first file before the later write. The control's user can read."""
    program = f"""
import atexit, sys
def write_text(text):
    file = fsspec.filesystem("jesper", timeout=60).open(PATH, "w")
    file.write(text)
    return file
def main():
    first_file = write_text("draft")
    sys.exit(0)
{later_write}
main()
"""
    stderr = check_program(program, is_control, "read,write" if is_control else "write", exit_code=1)
    assert stderr.count(f"{ADDRESS!r} is not saved") == 1, stderr


def test_write_only_exit_replaces_later_put(is_control):
    check_later_write('atexit.register(jesper.Client(timeout=60).put, PATH, b"new")', is_control)


def test_write_only_exit_reverses_files(is_control):
    check_later_write('atexit.register(write_text("new").close)', is_control)


def test_write_only_exit_replaces_external_put(is_control):
    later_write = """
import os, subprocess
command = [os.environ["JESPER_BINARY"], "--timeout=60s", "put", "-", PATH]
atexit.register(subprocess.run, command, input=b"new", check=True)
"""
    check_later_write(later_write, is_control)


def test_cache_transaction_moves_old_value(is_control):
    """A refusal of the move is correct too. The control has no transaction."""
    program = """
cache = fsspec.filesystem("filecache", target_protocol="jesper", cache_storage="cache")
cache.pipe(PATH + ".tmp", b"previous run")
with contextlib.nullcontext() if IS_CONTROL else cache.transaction:
    with cache.open(PATH + ".tmp", "w") as file:
        file.write("new")
    try:
        cache.mv(PATH + ".tmp", PATH)
    except jesper.InvalidArgumentError:
        jesper.Client().put(PATH, b"new")
"""
    check_program(program, is_control, "read,write,delete")
