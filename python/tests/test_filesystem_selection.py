"""A call on several paths processes exactly those that it names, and skips none silently."""

import fsspec
import pytest

import jesper


@pytest.fixture
def filesystem():
    return fsspec.filesystem("jesper", timeout=60)


@pytest.mark.parametrize("source", ["{}", "{}/", "{}/a", "{}/*", ["{}/a"]])
@pytest.mark.parametrize("destination", ["copy", "copy/"])
def test_put_takes_an_existing_local_name_literally(filesystem, root, tmp_path, source, destination):
    for name, value in [("run[1]", "expected"), ("plain", "expected"), ("run1", "other")]:
        (tmp_path / name / "nested").mkdir(parents=True)
        for file_name in ["a", "nested/b"]:
            (tmp_path / name / file_name).write_text(value)

    def put_source(name, directory):
        path = f"{tmp_path}/{''.join(source).format(name)}"
        filesystem.put([path] if isinstance(source, list) else path, f"{directory}/{destination}", recursive=True)
        saved = filesystem.cat(directory, recursive=True)
        return {key.removeprefix(directory).replace(name, "NAME"): value for key, value in saved.items()}

    expected = put_source("plain", f"{root}/expected")
    assert expected and put_source("run[1]", f"{root}/actual") == expected


def test_an_existing_directory_before_a_wildcard_is_no_pattern(filesystem, root):
    filesystem.pipe({f"{root}/{name}": b"" for name in ["run[1]/a", "run1/a", "run2/a"]})
    assert filesystem.glob(f"{root}/run[12]/*") == [f"{root}/run1/a", f"{root}/run2/a"]
    assert filesystem.glob(f"{root}/run[1]/*") == [f"{root}/run[1]/a"]
    filesystem.rm(f"{root}/run[1]/*")
    with pytest.raises(FileNotFoundError):
        filesystem.rm(f"{root}/run[1]/*")
    assert filesystem.find(root) == [f"{root}/run1/a", f"{root}/run2/a"]


@pytest.mark.parametrize("is_paired", [False, True])
def test_a_move_skips_no_listed_directory(filesystem, root, is_paired):
    paths = [f"{root}/directory/a", f"{root}/file"]
    filesystem.pipe(dict.fromkeys(paths, b""))
    with pytest.raises(jesper.InvalidArgumentError, match="recursive"):
        filesystem.mv([f"{root}/directory", f"{root}/file"], [f"{root}/b", f"{root}/c"] if is_paired else f"{root}/b/")
    assert filesystem.find(root) == paths


def test_only_a_missing_file_is_omitted(filesystem, root, paused_pool):
    filesystem.pipe(f"{root}/a", b"1")
    assert filesystem.cat([f"{root}/a", f"{root}/b"], on_error="omit") == {f"{root}/a": b"1"}
    assert filesystem.get_mapper(root).getitems(["a", "b"], on_error="omit") == {"a": b"1"}
    paused = fsspec.filesystem("jesper", config=paused_pool.client_config, timeout=0.2)
    mapper = paused.get_mapper("lab-00:raw/data")
    with pytest.raises(jesper.UnavailableError):
        paused.cat(["lab-00:raw/data/a"], on_error="omit")
    with pytest.raises(jesper.UnavailableError):
        mapper.getitems(["a"], on_error="omit")
    assert isinstance(mapper.getitems(["a"], on_error="return")["a"], jesper.UnavailableError)


@pytest.mark.parametrize(("maxdepth", "expected"), [(1, "ad"), (2, "abd"), (None, "abcd")])
@pytest.mark.parametrize("directory", ["plain", "run[1]"])
def test_put_of_a_list_reaches_maxdepth(filesystem, root, tmp_path, monkeypatch, directory, maxdepth, expected):
    (tmp_path / directory / "data/1/2").mkdir(parents=True)
    monkeypatch.chdir(tmp_path / directory)
    for name in ["data/a", "data/1/b", "data/1/2/c", "d"]:
        (tmp_path / directory / name).touch()
    filesystem.put(["data", "?"], f"{root}/", recursive=True, maxdepth=maxdepth)
    assert filesystem.find(root) == [f"{root}/{name}" for name in expected]


@pytest.mark.parametrize("pattern", ["data/*.csv", "d*", "**/new.csv"])
@pytest.mark.parametrize("method", ["copy", "mv", "rm"])
def test_a_pattern_skips_no_file_that_its_transaction_opened(filesystem, root, method, pattern):
    filesystem.pipe({f"{root}/data/old.csv": b"1", f"{root}/data/old.tmp": b"1"})
    with filesystem.transaction:
        filesystem.write_text(f"{root}/data/new.csv", "2")
        arguments = [] if method == "rm" else [f"{root}/final/"]
        with pytest.raises(jesper.InvalidArgumentError, match="new.csv"):
            getattr(filesystem, method)(f"{root}/{pattern}", *arguments, recursive=True)
        filesystem.rm(f"{root}/data/*.tmp")
    assert filesystem.find(root) == [f"{root}/data/new.csv", f"{root}/data/old.csv"]


def test_a_name_that_a_transaction_opened_is_no_pattern(filesystem, root):
    filesystem.pipe(f"{root}/run1", b"1")
    with filesystem.transaction:
        filesystem.write_text(f"{root}/run[1]", "2")
        filesystem.rm(f"{root}/run[1]")
    assert filesystem.find(root) == [f"{root}/run1"]


@pytest.mark.parametrize("prefix", ["", "simplecache::", "filecache::"])
@pytest.mark.parametrize("name", ["run[1].csv", "run?.csv"])
def test_open_files_reads_an_existing_name(filesystem, root, prefix, name):
    filesystem.pipe({f"{root}/{name}": b"expected", f"{root}/run1.csv": b"other"})
    with fsspec.open_files([f"{prefix}jesper://{root}/{name}"], jesper={"timeout": 60}) as files:
        assert [file.read() for file in files] == [b"expected"]


def test_glob_expands_only_a_pattern_that_is_no_name(filesystem, root):
    names = ["*", "data1/a", "data[1]/a", "run1", "run2", "run[1]"]
    filesystem.pipe({f"{root}/{name}": b"" for name in names})
    for pattern, expected in {
        "run[1]": ["run[1]"],
        "run[[]1]": ["run[1]"],
        "run[1]/": [],
        "run[12]": ["run1", "run2"],
        "run?": ["run1", "run2"],
        "data[1]": ["data[1]"],
        "data[1]/": ["data[1]"],
        "data[1]/?": ["data[1]/a"],
        "*": ["*", "data1", "data[1]", "run1", "run2", "run[1]"],
    }.items():
        assert filesystem.glob(f"{root}/{pattern}") == [f"{root}/{name}" for name in expected], pattern
    filesystem.rm(f"{root}/run[1]")
    assert filesystem.glob(f"{root}/run[1]") == []
    assert filesystem.glob(f"{root}-missing/run[1]") == []


@pytest.mark.parametrize("keys", [[], ["a"], ["sub/a", "sub/b"], ["a", "sub/b"]])
@pytest.mark.parametrize(("destination", "prefix"), [("n", "n"), ("n/", "n/d")])
def test_mv_with_maxdepth_keeps_relative_paths(filesystem, client, root, keys, destination, prefix):
    client.put_many((f"{root}/d/{key}", b"") for key in [*keys, "x/y/z"])
    filesystem.mv(f"{root}/d", f"{root}/{destination}", recursive=True, maxdepth=2)
    assert filesystem.find(root) == [f"{root}/d/x/y/z", *(f"{root}/{prefix}/{key}" for key in keys)]
