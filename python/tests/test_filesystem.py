"""The fsspec file system, with fsspec's own conformance tests and with pandas, pyarrow and zarr."""

import pickle

import fsspec
import numpy
import pandas
import pyarrow
import pyarrow.dataset
import pyarrow.parquet
import pytest
import zarr
from fsspec.tests import abstract

import jesper


@pytest.fixture
def filesystem():
    return fsspec.filesystem("jesper", timeout=60)


@pytest.fixture(params=[":", "/"])
def path(request, namespace):
    return f"lab-00{request.param}{namespace}/data"


class TestConformance(
    abstract.AbstractFixtures,
    abstract.AbstractCopyTests,
    abstract.AbstractGetTests,
    abstract.AbstractPutTests,
    abstract.AbstractPipeTests,
    abstract.AbstractOpenTests,
):
    @pytest.fixture
    def fs(self, filesystem):
        return filesystem

    @pytest.fixture
    def fs_path(self, root):
        return root

    @pytest.fixture
    def supports_empty_directories(self):
        return False


def test_directories(filesystem, client, namespace, root, path):
    client.put_many((f"{root}/{key}", b"12") for key in ["data/a", "data/b/c", "data/marker/", "data2"])
    entries = [(entry["name"], entry["type"]) for entry in filesystem.ls(f"jesper://{path}/")]
    assert entries == [(f"{path}/a", "file"), (f"{path}/b", "directory"), (f"{path}/marker", "directory")]
    assert filesystem.find(path) == [f"{path}/a", f"{path}/b/c"]
    for pattern in ["**/c", "b/c*", "b*/c", "b*/**/c"]:
        assert filesystem.glob(f"{path}/{pattern}") == [f"{path}/b/c"]
    assert filesystem.du(path) == 4
    assert filesystem.modified(f"{path}/a") == client.stat(f"{root}/data/a").modified
    assert pickle.loads(pickle.dumps(filesystem)).cat_file(f"{path}/a", start=-1) == b"2"
    assert "lab-01" in filesystem.ls("", detail=False)
    assert f"lab-00/{namespace}" in filesystem.ls("lab-00", detail=False)
    filesystem.rm(path, recursive=True)
    assert [info.key for info in client.list(root)] == ["data2"]
    for call in [filesystem.ls, filesystem.info, filesystem.cat, filesystem.open, filesystem.rm]:
        with pytest.raises(FileNotFoundError):
            call(path)


def test_a_transaction_saves_its_files_at_the_end(filesystem, path):
    with pytest.raises(ZeroDivisionError), filesystem.transaction:
        filesystem.write_text(path, "discarded")
        raise ZeroDivisionError
    with filesystem.transaction:
        filesystem.write_text(path, "saved")
        assert not filesystem.exists(path)
    assert (filesystem.read_text(path), filesystem.info(path)["version"]) == ("saved", 1)


def test_pandas(pool, path):
    frame = pandas.DataFrame({"run": numpy.arange(1000) % 3, "value": numpy.arange(1000) / 4})
    other_lab = {"config": str(pool.directory / "lab-01/client.toml")}
    for name in ["frame.csv", "frame.csv.gz", "frame.csv.zip"]:
        frame.to_csv(f"jesper://{path}/{name}", index=False)
        assert pandas.read_csv(f"jesper://{path}/{name}", storage_options=other_lab).equals(frame)
    frame.to_parquet(f"jesper://{path}/frame.parquet")
    assert pandas.read_parquet(f"jesper://{path}/frame.parquet").equals(frame)
    frame.to_pickle(f"jesper://{path}/frame.pickle")
    assert pandas.read_pickle(f"jesper://{path}/frame.pickle").equals(frame)
    frame.to_parquet(f"jesper://{path}/runs", partition_cols=["run"])
    assert sorted(pandas.read_parquet(f"jesper://{path}/runs")["value"]) == list(frame["value"])


def test_pyarrow(filesystem, path):
    table = pyarrow.table({"run": numpy.arange(600_000) % 3, "value": numpy.random.default_rng(1).random(600_000)})
    pyarrow.parquet.write_table(table, f"{path}.parquet", filesystem=filesystem, row_group_size=100_000)
    assert pyarrow.parquet.read_table(f"{path}.parquet", filesystem=filesystem) == table
    options = {"format": "parquet", "filesystem": filesystem}
    pyarrow.dataset.write_dataset(table, path, partitioning=["run"], partitioning_flavor="hive", **options)
    condition = pyarrow.dataset.field("run") == 1
    selected = pyarrow.dataset.dataset(path, partitioning="hive", **options).to_table(["value"], condition)
    assert selected.sort_by("value") == table.filter(condition).select(["value"]).sort_by("value")


@pytest.mark.parametrize("shards", [None, (100, 100)])
def test_zarr(path, shards):
    expected = numpy.random.default_rng(1).random((200, 200))
    expected[100:] = 0
    group = zarr.open_group(f"jesper://{path}", mode="w")
    array = group.create_array("image", shape=expected.shape, chunks=(20, 20), shards=shards, dtype="f8")
    array[:100] = expected[:100]
    group = zarr.open_group(f"jesper://{path}", mode="r")
    assert list(group) == ["image"]
    assert numpy.array_equal(group["image"][:], expected)
    assert numpy.array_equal(group["image"][15:25, 90:110], expected[15:25, 90:110])
    assert list(zarr.open_group(f"jesper://{path}", mode="w")) == []


def test_a_snapshot_is_read_only_and_never_yields_fill_values(pool, client, namespace, root):
    url, options = f"jesper://{root}/array", {"snapshot": namespace}
    array = zarr.create_array(url, data=numpy.array([1, 2, 3, 4]), chunks=(2,))
    client.create_snapshot(namespace, namespace=namespace)
    array[:] = 9
    snapshot_array = zarr.open_array(url, mode="r", storage_options=options)
    assert list(snapshot_array[:]) == [1, 2, 3, 4]
    with pytest.raises(jesper.PermissionDeniedError, match="read-only"):
        fsspec.filesystem("jesper", **options).pipe(f"{root}/a", b"")
    pool.run_command("rm", "--purge", f"{root}/array/c/1")
    with pytest.raises(jesper.JesperError, match="purged"):
        snapshot_array[:]


def test_a_failed_write_reaches_the_caller(filesystem):
    url, frame = "jesper://lab-00:never-created/a", pandas.DataFrame({"value": [1]})
    calls = [
        frame.to_csv,
        frame.to_parquet,
        lambda url: frame.to_csv(url, compression="gzip"),
        lambda url: zarr.create_array(url, data=numpy.ones(2)),
        lambda url: pyarrow.parquet.write_table(
            pyarrow.table(frame), url.removeprefix("jesper://"), filesystem=filesystem
        ),
        lambda url: pyarrow.dataset.write_dataset(
            pyarrow.table(frame), url.removeprefix("jesper://"), format="csv", filesystem=filesystem
        ),
    ]
    for call in calls:
        with pytest.raises(FileNotFoundError, match="namespace"):
            call(url)


@pytest.mark.parametrize("method", ["exists", "isfile", "isdir", "info", "ls", "find", "glob", "cat", "open", "rm"])
def test_a_refusal_is_never_a_missing_file(paused_pool, method):
    filesystem = fsspec.filesystem("jesper", config=paused_pool.client_config, timeout=0.2)
    with pytest.raises(jesper.UnavailableError):
        getattr(filesystem, method)("lab-00:raw/data/a")


def test_libraries_report_a_refusal(paused_pool):
    url, options = "jesper://lab-00:raw/data", {"config": str(paused_pool.client_config), "timeout": 0.2}
    calls = [
        lambda: list(fsspec.filesystem("jesper", **options).walk(url)),
        lambda: fsspec.get_mapper(url, **options).get("a"),
        lambda: "a" in fsspec.get_mapper(url, **options),
        lambda: pandas.read_parquet(url, storage_options=options),
        lambda: zarr.open_group(url, storage_options=options),
    ]
    for call in calls:
        with pytest.raises(jesper.UnavailableError):
            call()
