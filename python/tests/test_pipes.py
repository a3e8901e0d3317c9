"""`put_file` saves a pipe's contents, whether its writer opens it later or has already closed it."""

import os
from concurrent.futures import ThreadPoolExecutor


def test_named_pipe_is_read_from_its_first_writer(client, root, large_value, tmp_path):
    path = tmp_path / "pipe"
    os.mkfifo(path)
    for value in (large_value, b""):
        with ThreadPoolExecutor(1) as executor:
            upload = executor.submit(client.put_file, f"{root}/a", path)
            # Opening for writing blocks until the upload has opened the pipe.
            path.write_bytes(value)
            upload.result()
        assert client.get(f"{root}/a").value == value


def test_closed_anonymous_pipe_is_read_to_its_end(client, root):
    for value in (b"12.5", b""):
        read_descriptor, write_descriptor = os.pipe()
        os.write(write_descriptor, value)
        os.close(write_descriptor)
        client.put_file(f"{root}/a", f"/dev/fd/{read_descriptor}")
        os.close(read_descriptor)
        assert client.get(f"{root}/a").value == value
