"""The file system's guarantees also hold behind the caching file systems of fsspec."""

import fsspec
import pytest

import jesper


@pytest.mark.parametrize("protocol", ["simplecache", "filecache"])
@pytest.mark.parametrize(
    ("method", "expected"),
    [("exists", [True, True, False]), ("isfile", [False, True, False]), ("isdir", [True, False, False])],
)
def test_a_refusal_behind_a_cache_is_no_missing_file(client, root, paused_pool, protocol, method, expected):
    def get_method(**options):
        return getattr(fsspec.filesystem(protocol, target_protocol="jesper", target_options=options), method)

    client.put(f"{root}/data/a", b"")
    assert [get_method(timeout=60)(f"{root}/{key}") for key in ["data", "data/a", "b"]] == expected
    with pytest.raises(jesper.UnavailableError):
        get_method(config=str(paused_pool.client_config), timeout=0.2)("lab-00:raw/data/a")


@pytest.mark.parametrize("opener", ["method", "function"])
@pytest.mark.parametrize(("mode", "values"), [("b", [b"good", b"partial"]), ("t", ["good", "partial"])])
def test_a_failed_block_behind_a_cache_saves_nothing(client, root, tmp_path, opener, mode, values):
    def open_file(access):
        options = {"jesper": {"timeout": 60}, "simplecache": {"cache_storage": str(tmp_path)}}
        file = fsspec.open(f"simplecache::jesper://{root}/a", access + mode, **options)
        return file if opener == "function" else file.fs.open(file.path, access + mode)

    with open_file("w") as file:
        file.write(values[0])
    with pytest.raises(ZeroDivisionError), open_file("w") as file:
        file.write(values[1])
        raise ZeroDivisionError
    assert client.get(f"{root}/a").value == b"good"
    with open_file("r") as file:
        assert file.read() == values[0]
    try:
        raise ZeroDivisionError
    except ZeroDivisionError:
        with open_file("w") as file:
            file.write(values[0] * 2)
    assert client.get(f"{root}/a").value == b"goodgood"
