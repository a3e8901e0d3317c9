"""Byte ranges, streams and local files."""

import ctypes
import gc
import io
import random
from concurrent.futures import ThreadPoolExecutor

import numpy
import pytest

import jesper

MIB = 1 << 20


@pytest.mark.parametrize("size", [0, 100, 3 * MIB + 1])
def test_byte_ranges_match_slices(client, private_root, large_value, size):
    address, value = f"{private_root}/a", large_value[:size]
    client.put(address, value)
    for start, end in [(None, None), (5, 9), (MIB - 1, MIB + 1), (-7, None), (3, -3), (9, 5), (-(10**12), 10**12)]:
        assert client.get(address, start=start, end=end).value == value[start:end]
        assert b"".join(client.get_stream(address, start=start, end=end)) == value[start:end]


def test_put_stream_accepts_files_and_iterables(client, root, large_value):
    pieces = [large_value[:10], b"", large_value[10 : 2 * MIB], memoryview(large_value)[2 * MIB :]]
    for source, expected in [(io.BytesIO(large_value), large_value), (pieces, large_value), ([], b"")]:
        assert client.put_stream(f"{root}/a", source).size == len(expected)
        assert client.get(f"{root}/a").value == expected


def test_an_unfinished_upload_saves_nothing(client, root, large_value):
    address = f"{root}/a"
    client.put(address, b"old")

    def generate_pieces(piece):
        yield piece
        raise ZeroDivisionError

    for piece in [b"small", large_value]:
        with pytest.raises(ZeroDivisionError):
            client.put_stream(address, generate_pieces(piece))
        client.open_writer(address).write(piece)
        gc.collect()
        with pytest.raises(jesper.ConflictError):
            client.put_stream(address, [piece], if_absent=True)
        with pytest.raises(jesper.NotFoundError, match="namespace"):
            client.put_stream("lab-00:never-created/a", [piece] * 5)
    with client.open_writer(address) as writer:
        writer.write(large_value)
    assert writer.saved.version == 2


def test_a_reader_seeks_within_one_version(client, root, large_value):
    client.put(f"{root}/a", large_value)
    generator, expected = random.Random(1), io.BytesIO(large_value)
    with client.open_reader(f"{root}/a") as reader:
        client.put(f"{root}/a", b"newer")
        assert b"".join(iter(lambda: reader.read(100_000), b"")) == large_value
        for _ in range(30):
            offset, size = generator.randrange(len(large_value) + MIB), generator.choice([0, 1, 5000, 2 * MIB, -1])
            assert reader.seek(offset) == expected.seek(offset)
            assert (reader.read(size), reader.readline()) == (expected.read(size), expected.readline())
            assert reader.tell() == expected.tell()


def test_files_round_trip(client, root, large_value, tmp_path):
    (tmp_path / "input").write_bytes(large_value)
    client.put_file(f"{root}/a", tmp_path / "input")
    assert client.get_file(f"{root}/a", tmp_path / "output").size == len(large_value)
    with pytest.raises(jesper.NotFoundError):
        client.get_file(f"{root}/absent", tmp_path / "output")
    assert (tmp_path / "output").read_bytes() == large_value
    for call in [client.put_file, client.get_file]:
        with pytest.raises(FileNotFoundError, match="absent/file") as raised:
            call(f"{root}/a", tmp_path / "absent/file")
        assert not isinstance(raised.value, jesper.NotFoundError)


def test_threads_share_a_writer(client, root):
    rows = [b"%04d" % index * 2500 + b"\n" for index in range(2000)]
    with client.open_writer(f"{root}/a") as writer, ThreadPoolExecutor(4) as executor:
        list(executor.map(writer.write, rows))
    assert sorted(client.get(f"{root}/a").value.splitlines(keepends=True)) == rows


def test_a_value_with_pointers_is_refused(client, root):
    dtypes = [[("a", "i8"), ("b", "O")], [("a", [("b", "O", (2,))])]]
    pointers = [ctypes.py_object("a"), ctypes.c_char_p(b"a"), ctypes.c_wchar_p("a"), ctypes.pointer(ctypes.c_int())]
    for value in [*(numpy.zeros(2, dtype) for dtype in dtypes), *pointers]:
        with pytest.raises(TypeError, match="serialize it first"):
            client.put(f"{root}/a", value)
    records = numpy.ones(2, [("O", "c16"), ("Size", "S8"), ("PZ", "U2")])
    assert client.put(f"{root}/a", records).size == records.nbytes
