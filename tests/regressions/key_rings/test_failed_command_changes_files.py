"""A command in a lab directory fails, and must leave its keys intact. --control omits the failing commands."""

import subprocess

from regressions.harness.membership import require_lab_success, run_lab_command
from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, require

COMMANDS = [
    ["user", "rotate", "admin"],
    ["user", "rotate", "alice"],
    ["user", "add", "bob"],
    ["node", "add", "spare", "--address", "127.0.0.1:1"],
]


def read_key_files(directory):
    """Returns the contents of each config and lab file, and None for the directory of each user and node."""
    paths = [*directory.glob("*.toml"), *directory.glob("users/*/*.toml")]
    directories = [*directory.glob("users/*"), *directory.glob("nodes/*")]
    return {path: path.read_bytes() for path in paths} | dict.fromkeys(directories)


def check_failed_commands(is_control, inject_fault, remove_fault):
    with Pool() as pool:
        pool.start_all()
        directory = pool.get_lab_directory()
        require_lab_success(pool, directory, "user", "add", "alice")
        earlier_root_file = (directory / "root.toml").read_bytes()
        require_lab_success(pool, directory, "lab", "rotate-key")
        current_root_file = (directory / "root.toml").read_bytes()
        pool.run_checked("namespace", "create", "secret")
        pool.save_value("lab-00:secret/a", "value")
        inject_fault(directory, earlier_root_file)
        expected_files = read_key_files(directory)
        for arguments in [] if is_control else COMMANDS:
            result = run_lab_command(pool, directory, *arguments, "--offline")
            require(result.returncode == 1, f"{arguments} gave {describe_result(result)}")
            changed_paths = {path for path, _ in expected_files.items() ^ read_key_files(directory).items()}
            assert not changed_paths, f"{arguments} failed, but changed {changed_paths}"
        for user in [None, "alice"]:
            assert pool.get_value("lab-00:secret/a", pool.get_config(user=user), "30s") == (0, "value")
        remove_fault(directory, current_root_file)
        for arguments in COMMANDS[:-1]:
            require_lab_success(pool, directory, *arguments)
        for user in [None, "alice", "bob"]:
            assert pool.get_value("lab-00:secret/a", pool.get_config(user=user), "30s") == (0, "value")
        require_lab_success(pool, directory, *COMMANDS[-1])


def test_failed_rotation_destroys_admin_key(is_control):
    """root.toml is restored from before a rotation of the root key."""
    write_root_file = lambda directory, contents: (directory / "root.toml").write_bytes(contents)
    check_failed_commands(is_control, write_root_file, write_root_file)


def test_failed_lab_file_write_destroys_admin_key(is_control):
    """lab.toml is a mount point, so no rename can replace it."""
    check_failed_commands(
        is_control,
        lambda directory, _: subprocess.run(["mount", "--bind", *[directory / "lab.toml"] * 2], check=True),
        lambda directory, _: subprocess.run(["umount", directory / "lab.toml"], check=True),
    )


def test_root_rotation_leaves_link_target_outdated(is_control):
    """root.toml is a symbolic link, and its target alone must recover the lab. --control omits the rotation."""
    with Pool() as pool:
        pool.start_all()
        link_path, recovery_directory = pool.get_lab_directory() / "root.toml", pool.root / "recovery"
        recovery_directory.mkdir()
        link_path.symlink_to(link_path.rename(recovery_directory / "root.toml"))
        if not is_control:
            require_lab_success(pool, pool.get_lab_directory(), "lab", "rotate-key")
        pool.run_checked("namespace", "create", "secret")
        pool.save_value("lab-00:secret/a", "value")
        (recovery_directory / "pool.toml").write_bytes((pool.directory / "pool.toml").read_bytes())
        result = run_lab_command(pool, recovery_directory, "user", "rotate", "admin")
        assert result.returncode == 0, describe_result(result)
        assert pool.get_value("lab-00:secret/a", recovery_directory / "client.toml", "30s") == (0, "value")
        assert link_path.is_symlink(), f"{link_path} is a copy of the secret keys"
