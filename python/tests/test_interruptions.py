"""Iterators, files and event loops that are used again after an exception."""

import asyncio
import gc
import io
import signal
from types import SimpleNamespace

import fsspec
import numpy
import pyarrow
import pytest

import jesper
from jesper.files import ObjectReader

MIB = 1 << 20


@pytest.mark.parametrize("call", ["list", "get_stream", "watch"])
def test_an_interrupted_iterator_loses_no_item(client, root, large_value, call):
    client.put_many((f"{root}/keys/{index:04}", b"") for index in range(3000))
    client.put(f"{root}/value", large_value)
    create_iterator = {
        "list": lambda: client.list(f"{root}/keys/"),
        "get_stream": lambda: client.get_stream(f"{root}/value"),
        "watch": lambda: client.watch(f"{root}/keys/", once=True),
    }[call]
    iterator, items, is_armed = create_iterator(), [], False

    def raise_interrupt(*_):
        nonlocal is_armed
        if is_armed:
            is_armed = False
            raise KeyboardInterrupt

    # A finalizer of earlier garbage would swallow an interrupt, with a warning.
    gc.collect()
    previous_handler = signal.signal(signal.SIGALRM, raise_interrupt)
    signal.setitimer(signal.ITIMER_REAL, 0.0002, 0.0002)
    try:
        while True:
            try:
                is_armed = True
                # No signal handler runs between the iterator's return and the append.
                items.extend(iterator)
                is_armed = False
                break
            except KeyboardInterrupt:
                pass
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, previous_handler)
    assert items == list(create_iterator())


def test_an_interrupted_delivery_resolves_the_other_futures(client, root):
    class InterruptedLoop(asyncio.SelectorEventLoop):
        def create_future(self):
            return InterruptedFuture(loop=self)

    class InterruptedFuture(asyncio.Future):
        def set_result(self, result):
            super().set_result(result)
            if isinstance(result, jesper._native.Completion):
                raise KeyboardInterrupt

    client.put(f"{root}/a", b"value")
    loop, async_client = InterruptedLoop(), jesper.AsyncClient(timeout=60)
    tasks = [loop.create_task(async_client.get(f"{root}/a")) for _ in range(500)]
    timer = loop.call_later(120, loop.stop)
    asyncio.gather(*tasks).add_done_callback(lambda _: loop.stop())
    while True:
        try:
            loop.run_forever()
            break
        except KeyboardInterrupt:
            pass
    timer.cancel()
    loop.close()
    assert [task.result().value for task in tasks] == [b"value"] * len(tasks)


def read_into_buffer(file):
    buffer = bytearray(2 * MIB)
    return buffer[: file.readinto(buffer)]


@pytest.mark.parametrize(
    "read",
    [lambda file: file.read(2 * MIB), lambda file: file.read(), lambda file: file.readlines(), next, read_into_buffer],
)
def test_a_failed_read_keeps_its_position(read):
    value, errors = b"first\nsecond" + b"-" * (3 * MIB), []

    def read_range(start, end):
        if errors:
            raise errors.pop()
        return SimpleNamespace(wait=lambda: value[start:end])

    info = SimpleNamespace(address="lab-00:raw/a", size=len(value))
    reader, expected = ObjectReader(SimpleNamespace(info=info, read_range=read_range)), io.BytesIO(value)
    assert reader.readline() == expected.readline()
    errors.append(TimeoutError())
    with pytest.raises(TimeoutError):
        read(reader)
    assert (read(reader), reader.tell()) == (read(expected), expected.tell())


class LibraryStream:
    def __init__(self, file):
        self.file = file

    def read(self, size):
        return self.file.read(size // 2) + self.file.read(size // 2)


class RetryingStream(LibraryStream):
    def read(self, size):
        try:
            return self.file.read(size)
        except TimeoutError:
            return self.file.read(size)


def open_failing_reader(value):
    """Its first request beyond the first chunk fails."""
    errors = [TimeoutError()]

    def read_range(start, end):
        if errors and end > MIB:
            raise errors.pop()
        return SimpleNamespace(wait=lambda: value[start:end])

    info = SimpleNamespace(address="lab-00:raw/a", size=len(value))
    return ObjectReader(SimpleNamespace(info=info, read_range=read_range))


@pytest.mark.parametrize(
    "open_stream",
    [LibraryStream, io.BufferedReader, lambda file: pyarrow.BufferedInputStream(pyarrow.PythonFile(file, "r"), 100)],
    ids=["python", "io", "native"],
)
def test_any_stream_fails_until_a_seek(large_value, open_stream):
    reader = open_failing_reader(large_value)
    stream = open_stream(reader)
    with pytest.raises(TimeoutError):
        stream.read(2 * MIB)
    for _ in range(2):
        with pytest.raises(jesper.JesperError, match="call seek"):
            stream.read(2 * MIB)
    reader.seek(0)
    assert reader.read() == large_value


def test_a_stream_can_repeat_its_own_read(large_value):
    assert RetryingStream(open_failing_reader(large_value)).read(2 * MIB) == large_value[: 2 * MIB]


def test_close_repeats_the_failure_of_a_writer(client, root):
    client.put(f"{root}/a", b"old")
    writer = client.open_writer(f"{root}/a", if_absent=True)
    for _ in range(2):
        with pytest.raises(jesper.ConflictError):
            writer.close()
    with pytest.raises(TypeError), client.open_writer(f"{root}/a") as writer, pytest.raises(TypeError):
        writer.write(numpy.array([object()]))
    assert client.get(f"{root}/a").value == b"old"


def test_commit_repeats_the_failure_of_an_fsspec_file(client, root):
    file = fsspec.filesystem("jesper", timeout=60)._open(f"{root}/a", "xb", autocommit=False)
    file.close()
    client.put(f"{root}/a", b"old")
    for _ in range(2):
        with pytest.raises((FileExistsError, jesper.ConflictError)):
            file.commit()
