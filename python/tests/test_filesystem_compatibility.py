"""Complete files are saved, aborted ones are not, and a transaction keeps the order of its calls or refuses them."""

import asyncio
import contextlib
import io
import multiprocessing

import fsspec
import numpy
import pandas
import pytest
import zarr
from test_filesystem_safety import read_values, save_values

import jesper
from jesper.filesystem._transaction import KeyChange


@pytest.fixture
def filesystem():
    return fsspec.filesystem("jesper", timeout=60)


@pytest.fixture(params=["writer", "wrapper", "method", "function", "gzip"])
def open_file(request, client, filesystem, root):
    """Returns a context manager for the key `a`."""
    return {
        "writer": lambda: client.open_writer(f"{root}/a"),
        "wrapper": lambda: io.TextIOWrapper(client.open_writer(f"{root}/a")),
        "method": lambda: filesystem.open(f"{root}/a", "w"),
        "function": lambda: fsspec.open(f"jesper://{root}/a", "w", timeout=60),
        "gzip": lambda: fsspec.open(f"jesper://{root}/a", "wb", compression="gzip", timeout=60),
    }[request.param]


def test_an_explicit_close_saves_in_an_exception_handler(open_file, filesystem, root):
    file = open_file().__enter__()
    try:
        raise StopIteration
    except StopIteration:
        file.close()
    assert filesystem.exists(f"{root}/a")


def test_an_exit_stack_saves_only_after_a_suppressed_exception(open_file, filesystem, root):
    for suppressed_type in [IndexError, KeyError]:
        with contextlib.suppress(KeyError), contextlib.ExitStack() as stack:
            stack.enter_context(open_file())
            stack.enter_context(contextlib.suppress(suppressed_type))
            raise KeyError
        assert filesystem.exists(f"{root}/a") == (suppressed_type is KeyError)


def test_a_generator_saves_while_its_consumer_handles_an_exception(open_file, filesystem, root):
    def write_file():
        with open_file():
            yield

    generator = write_file()
    next(generator)
    try:
        raise KeyError
    except KeyError:
        list(generator)
    assert filesystem.exists(f"{root}/a")


@pytest.mark.parametrize("name", ["a.csv", "a.csv.gz", "a.csv.zip"])
def test_a_failed_pandas_write_is_not_saved(client, root, name):
    with pytest.raises(UnicodeError):
        pandas.DataFrame({"a": ["é"]}).to_csv(f"jesper://{root}/{name}", encoding="ascii")
    with pytest.raises(KeyError), fsspec.open_files([f"jesper://{root}/{name}"], "w"):
        raise KeyError
    assert read_values(client, root) == {}


def test_a_transaction_skips_an_aborted_file(filesystem, client, root):
    with filesystem.transaction:
        for name in "abc":
            with contextlib.suppress(KeyError), fsspec.open(f"jesper://{root}/{name}", "wb", timeout=60) as file:
                file.write({"a": b"1", "c": b"3"}[name])
    assert read_values(client, root) == {"a": b"1", "c": b"3"}


@pytest.mark.parametrize("compression", [None, "gzip"])
def test_a_transaction_saves_no_open_file(filesystem, client, root, capsys, compression):
    with filesystem.transaction:
        files = {
            "a": filesystem.open(f"{root}/a", "w", compression=compression),
            "b": fsspec.open(f"jesper://{root}/b", "w", compression=compression, timeout=60).open(),
        }
        for file in files.values():
            file.write("text")
        filesystem.write_text(f"{root}/closed", "text")
    stderr = capsys.readouterr().err
    for name, file in files.items():
        assert f"'{root}/{name}' is not saved" in stderr
        with pytest.raises(jesper.JesperError, match="not saved"):
            file.close()
    assert read_values(client, root) == {"closed": b"text"}


def test_a_failed_commit_ends_the_transaction(filesystem, client, root):
    client.put(f"{root}/a", b"old")
    with pytest.raises(FileExistsError), filesystem.transaction:
        filesystem.pipe_file(f"{root}/a", b"new", mode="create")
        filesystem.pipe(f"{root}/index", b"")
    filesystem.pipe(f"{root}/later", b"1")
    assert read_values(client, root) == {"a": b"old", "later": b"1"}


def test_a_forked_process_is_outside_the_transaction(filesystem, client, root):
    def write_files():
        filesystem.pipe(f"{root}/a", b"1")
        filesystem.write_text(f"{root}/b", "2")

    with filesystem.transaction:
        process = multiprocessing.get_context("fork").Process(target=write_files)
        process.start()
        process.join()
    assert read_values(client, root) == {"a": b"1", "b": b"2"}


def test_a_transaction_orders_deletions_and_writes(filesystem, client, root, tmp_path):
    values = {"source": b"1", "directory/old": b"2", "directory/marker/": b""}
    save_values(client, root, values)
    (tmp_path / "new").write_bytes(b"3")
    for is_aborted in [True, False]:
        assert read_values(client, root) == values
        with contextlib.suppress(KeyError), filesystem.transaction:
            filesystem.copy(f"{root}/source", f"{root}/archive")
            filesystem.pipe(f"{root}/lock", b"")
            filesystem.write_text(f"{root}/opened", "")
            assert filesystem.exists(f"{root}/lock")
            filesystem.rm([f"{root}/{name}" for name in ["source", "lock", "opened"]])
            assert not filesystem.exists(f"{root}/source")
            with pytest.raises(FileNotFoundError):
                filesystem.rm(f"{root}/source")
            filesystem.rm(f"{root}/directory", recursive=True)
            filesystem.put(str(tmp_path), f"{root}/directory", recursive=True)
            if is_aborted:
                raise KeyError
    assert read_values(client, root) == {"archive": b"1", "directory/new": b"3"}


def test_a_transaction_orders_a_file_by_its_close(filesystem, client, root):
    client.put(f"{root}/a", b"old")
    with filesystem.transaction, filesystem.open(f"{root}/a", "wb") as file:
        filesystem.rm(f"{root}/a")
        file.write(b"new")
    assert read_values(client, root) == {"a": b"new"}


def test_a_transaction_refuses_calls_that_would_miss_its_changes(filesystem, client, root):
    save_values(client, root, {"piped/a": b"old", "opened/a": b"old"})
    with filesystem.transaction:
        filesystem.pipe(f"{root}/piped/a", b"new")
        filesystem.write_text(f"{root}/opened/a", "new")
        assert filesystem.cat(f"{root}/opened/a") == b"old"
        for read in [filesystem.cat, filesystem.open, filesystem.info, filesystem.ls, filesystem.find]:
            with pytest.raises(jesper.InvalidArgumentError, match="transaction"):
                read(f"{root}/piped/a")
        for name in ["piped", "opened"]:
            for transfer in [filesystem.copy, filesystem.mv]:
                with pytest.raises(jesper.InvalidArgumentError, match="transaction"):
                    transfer(f"{root}/{name}/a", f"{root}/copy")
            with pytest.raises(jesper.InvalidArgumentError, match="transaction"):
                filesystem.rm(f"{root}/{name}", recursive=True)
    assert read_values(client, root) == {"piped/a": b"new", "opened/a": b"new"}


def test_a_nested_transaction_is_a_part_of_the_outer_one(filesystem, client, root):
    with filesystem.transaction:
        filesystem.pipe(f"{root}/a", b"1")
        with filesystem.transaction:
            filesystem.pipe(f"{root}/b", b"2")
    with pytest.raises(jesper.JesperError, match="nested"), filesystem.transaction:
        filesystem.pipe(f"{root}/c", b"3")
        with contextlib.suppress(KeyError), filesystem.transaction:
            raise KeyError
    assert read_values(client, root) == {"a": b"1", "b": b"2"}


def test_a_transaction_commits_the_files_of_one_call_concurrently(filesystem, root, monkeypatch):
    events = []

    async def record_commit(change):
        events.append("start")
        await asyncio.sleep(0)
        events.append("end")

    monkeypatch.setattr(KeyChange, "commit", record_commit)
    with filesystem.transaction:
        filesystem.pipe({f"{root}/a": b"", f"{root}/b": b""})
        filesystem.pipe(f"{root}/index", b"")
    assert events == ["start", "start", "end", "end", "start", "end"]


@pytest.mark.parametrize("name", ["run[1]", "run*"])
def test_the_keys_of_mappers_and_arrays_are_not_patterns(filesystem, client, root, name):
    client.put(f"{root}/run1/a", b"1")
    for mapper in [filesystem.get_mapper(f"{root}/{name}"), fsspec.get_mapper(f"jesper://{root}/{name}")]:
        assert mapper.get("a") is None
        assert mapper.getitems(["a"], on_error="omit") == {}
        with pytest.raises(KeyError):
            del mapper["a"]
        mapper.clear()
    zarr.create_array(f"jesper://{root}/{name}", data=numpy.zeros(4), overwrite=True)
    assert client.get(f"{root}/run1/a").value == b"1"


def test_the_coroutine_rm_expands_patterns(filesystem, client, root):
    save_values(client, root, {"a.t": b"", "b.u": b"", "c": b""})
    fsspec.filesystem("generic").rm(f"jesper://{root}/*.t")
    asyncio.run(filesystem._rm(f"{root}/*.u"))
    assert read_values(client, root) == {"c": b""}


def test_closing_a_client_leaves_other_instances_usable(root):
    first, second = (fsspec.filesystem("jesper", timeout=61, skip_instance_cache=True) for _ in range(2))
    with first.client:
        second.pipe(f"{root}/a", b"1")
    for filesystem in [second, fsspec.filesystem("jesper", timeout=61, skip_instance_cache=True)]:
        assert filesystem.cat(f"{root}/a") == b"1"


def test_a_failed_readline_keeps_its_position(client, root, monkeypatch):
    client.put(f"{root}/a", b"1\n2\n3\n" + b"4" * 100_000)
    with client.open_reader(f"{root}/a") as file:
        assert [next(file), file.read(2), next(file)] == [b"1\n", b"2\n", b"3\n"]
        with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
            patch.setattr(file.raw, "readinto", lambda buffer: 1 / 0)
            next(file)
        assert list(file) == [b"4" * 100_000]


@pytest.mark.parametrize(("action", "expected"), [("forward", b"old"), ("close", b"old"), ("omit", b"old")])
def test_a_forwarded_exception_discards_a_text_file(client, root, action, expected):
    class FileProxy(contextlib.AbstractContextManager):
        def __exit__(self, *details):
            if action == "forward":
                file.__exit__(*details)
            elif action == "omit":
                file.__exit__(None, None, None)
            else:
                file.close()

    client.put(f"{root}/a", b"old")
    file = io.TextIOWrapper(client.open_writer(f"{root}/a"))
    with pytest.raises(ZeroDivisionError), FileProxy():
        file.write("new")
        raise ZeroDivisionError
    assert client.get(f"{root}/a").value == expected
