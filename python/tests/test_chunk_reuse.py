"""`put_file` and the file system's `put` send no saved chunk again."""

import os
import subprocess
import sys
import time

import fsspec
import pytest

import jesper

MIB = 1 << 20
TIMEOUT_SECONDS = 120


def list_chunks(client: jesper.Client, root: str) -> set[str]:
    namespace = root.partition(":")[2]
    return {info.key for info in client.list("lab-00:_chunks/") if f"/{namespace}/" in info.key}


@pytest.mark.parametrize("interface", ["client", "filesystem"])
def test_an_extended_file_adds_only_its_new_chunk(client, private_root, large_value, tmp_path, interface):
    address, path = f"{private_root}/a", tmp_path / "input"
    changed_value = bytes([large_value[0] ^ 1]) + large_value[1:]
    versions = [(large_value, 6), (large_value, 6), (large_value + b"more", 7), (changed_value, 13)]
    for value, expected_chunk_count in versions:
        path.write_bytes(value)
        if interface == "client":
            client.put_file(address, path)
        else:
            fsspec.filesystem("jesper").put(str(path), address)
        assert len(list_chunks(client, private_root)) == expected_chunk_count
    with pytest.raises(jesper.ConflictError):
        client.put_file(address, path, if_absent=True)
    for version, (value, _) in enumerate(versions, 1):
        assert client.get(address, version=version).value == value


def test_put_file_continues_a_killed_upload(client, private_root, large_value, tmp_path):
    address, path = f"{private_root}/a", tmp_path / "input"
    read_descriptor, write_descriptor = os.pipe()
    program = f"import jesper; jesper.Client(timeout=60).put_file({address!r}, '/dev/fd/{read_descriptor}')"
    with subprocess.Popen([sys.executable, "-c", program], pass_fds=[read_descriptor]) as process:
        os.close(read_descriptor)
        with open(write_descriptor, "wb") as pipe:
            try:
                pipe.write(large_value[: 3 * MIB])
                pipe.flush()
                deadline = time.monotonic() + TIMEOUT_SECONDS
                while len(saved_chunks := list_chunks(client, private_root)) < 3:
                    assert time.monotonic() < deadline, f"only {len(saved_chunks)} chunks are saved"
                    time.sleep(0.05)
            finally:
                process.kill()
                process.wait()
    path.write_bytes(large_value)
    client.put_file(address, path)
    chunks = list_chunks(client, private_root)
    assert len(chunks) == 6
    assert saved_chunks < chunks
    assert client.get(address).value == large_value
