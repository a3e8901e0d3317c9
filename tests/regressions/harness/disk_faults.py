"""Full, hung and damaged disks of nodes."""

import os
import re
import shutil
import signal
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

from .support import require_within

UNPRIVILEGED_ID = 65534
UNPRIVILEGED_PREFIX = ("setpriv", f"--reuid={UNPRIVILEGED_ID}", f"--regid={UNPRIVILEGED_ID}", "--clear-groups")


def mount_tmpfs(pool, node, byte_count):
    mount_data_directory(pool, node, "-t", "tmpfs", "-o", f"size={byte_count},mode=700", "tmpfs")


def mount_ext4(pool, node, byte_count):
    """Uses the defaults of mkfs.ext4 for a large disk: blocks of 4 KiB, of which 5% are reserved for root."""
    image = pool.root / f"{node}.img"
    image.touch()
    os.truncate(image, byte_count)
    subprocess.run(["mkfs.ext4", "-q", "-b", "4096", image], check=True, capture_output=True)
    mount_data_directory(pool, node, "-o", "loop", image)


def mount_data_directory(pool, node, *mount_arguments):
    """Moves the data directory of the stopped `node` to a new file system."""
    directory = pool.get_data_directory(node)
    files = {path.name: path.read_bytes() for path in directory.iterdir()}
    subprocess.run(["mount", *mount_arguments, directory], check=True)
    pool.mounts.append(directory)
    for name, contents in files.items():
        (directory / name).write_bytes(contents)


def use_unprivileged_user(pool):
    """Makes later nodes run without root's rights, as under the systemd unit."""
    pool.binary = shutil.copy(pool.binary, pool.root)
    subprocess.run(["chown", "-R", f"{UNPRIVILEGED_ID}:{UNPRIVILEGED_ID}", pool.root], check=True)
    pool.command_prefix = UNPRIVILEGED_PREFIX


def fill_file_system(pool, node, is_root):
    """Allocates all space that root, or the unprivileged user, can get on the file system of `node`."""
    script = (
        'offset=0; size=67108864; : > "$0"; while [ $size -ge 4096 ]; do '
        'if fallocate -o $offset -l $size "$0"; then offset=$((offset + size)); else size=$((size / 2)); fi; done'
    )
    path = pool.get_data_directory(node) / ".other-program"
    subprocess.run(
        [*(() if is_root else UNPRIVILEGED_PREFIX), "sh", "-c", script, path], check=True, capture_output=True
    )
    if os.statvfs(path).f_bavail > 256:
        raise RuntimeError(f"the file system of {node} is not full")


def set_disk_limit(pool, node, byte_count):
    path = pool.get_node_directory(node) / "node.toml"
    text = re.sub(r"(?m)^disk_limit_bytes.*\n", "", path.read_text())
    path.write_text(f"disk_limit_bytes = {byte_count}\n{text}")


def remove_parity_files(directory):
    """Makes the node with the data directory `directory` unable to repair its present files by itself."""
    for path in directory.glob("*.parity"):
        path.unlink(missing_ok=True)


def overwrite_marker(pool, node, marker, has_parity=False, find_marker=bytes.index):
    """Overwrites two bytes of one occurrence of `marker` in the last segment of the running `node`."""
    directory = pool.get_data_directory(node)
    with pause_process(pool.processes[node]), open(max(directory.glob("*.segment")), "r+b") as file:
        os.pwrite(file.fileno(), b"XX", find_marker(file.read(), marker))
        if not has_parity:
            remove_parity_files(directory)


@contextmanager
def pause_process(process):
    process.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        process.send_signal(signal.SIGCONT)


def flip_bit(pool, node, marker):
    """Flips one bit in the first byte of the only occurrence of `marker` in the segments of `node`."""
    paths = [path for path in pool.get_data_directory(node).iterdir() if path.suffix in (".segment", ".packed")]
    (path,) = [path for path in paths if marker in path.read_bytes()]
    with pause_process(pool.processes[node]), open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([marker[0] ^ 1]), file.read().index(marker))
        remove_parity_files(path.parent)


def count_occurrences(pool, node, marker):
    """Returns how often the bytes `marker` occur in the files of the data directory of `node`.

    A parity file can repeat the bytes of its file, so parity files count only if no other file has `marker`.
    """
    count, parity_count = 0, 0
    for path in pool.get_data_directory(node).rglob("*"):
        try:
            file_count = path.read_bytes().count(marker) if path.is_file() else 0
        except FileNotFoundError:
            return count_occurrences(pool, node, marker)
        if path.suffix == ".parity":
            parity_count += file_count
        else:
            count += file_count
    return count or parity_count


def inject_fault(pool, node, thread_name, system_calls, action):
    """Applies the strace injection `action` to `system_calls` of one thread of `node`. Returns the tracer process."""
    tasks = Path(f"/proc/{pool.processes[node].pid}/task").iterdir()
    (thread_id,) = [task.name for task in tasks if (task / "comm").read_text().strip() == thread_name]
    tracer = subprocess.Popen(
        [
            "strace",
            "-qq",
            "-o",
            pool.root / f"{node}.trace",
            "-p",
            thread_id,
            "-e",
            f"trace={system_calls}",
            "-e",
            f"inject={system_calls}:{action}",
        ]
    )
    pool.clients.append(tracer)
    status_path = Path(f"/proc/{thread_id}/status")
    is_attached = lambda: f"TracerPid:\t{tracer.pid}\n" in status_path.read_text()
    require_within(is_attached, 60, f"strace to attach to {node}", 0.01)
    # The injection starts once strace has interrupted the thread.
    time.sleep(1)
    return tracer


def delay_log_syncs(pool, node, delay_seconds):
    """Delays each fdatasync of the log thread of the running `node`, until the returned process ends."""
    return inject_fault(pool, node, "disk", "fdatasync", f"delay_enter={delay_seconds}s")


def hang_disk(pool, node):
    return delay_log_syncs(pool, node, 900)
