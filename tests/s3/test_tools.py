"""rclone and zarr with their default settings."""

import os
import subprocess

import numpy
import pytest
import zarr

from support import MIB, list_keys


def read_files(directory):
    paths = (path for path in directory.rglob("*") if path.is_file())
    return {path.relative_to(directory): (path.read_bytes(), path.stat().st_mtime_ns) for path in paths}


def test_rclone_sync_and_check(gateway, s3, tmp_path):
    source, destination, remote = tmp_path / "source", tmp_path / "destination", "jesper:rclone/data"
    sizes = {"empty": 0, "large": 11 * MIB, "a b+c&d/数据 <1>%20.csv": 100}
    sizes |= {f"many/{index}": index for index in range(1100)}
    for name, size in sizes.items():
        (source / name).parent.mkdir(parents=True, exist_ok=True)
        (source / name).write_bytes(os.urandom(size))
    assert "ERROR" not in gateway.run_rclone("sync", source, remote)[1]
    _, log = gateway.run_rclone("check", source, remote)
    assert f"{len(sizes)} matching files" in log
    assert "could not be checked" not in log

    (source / "many/500").write_bytes(bytes(500))
    with pytest.raises(subprocess.CalledProcessError):
        gateway.run_rclone("check", source, remote)
    (source / "many/7").unlink()
    (source / "multipart").write_bytes(os.urandom(11 * MIB))
    os.utime(source / "large", (1, 1))
    assert "ERROR" not in gateway.run_rclone("sync", "--s3-upload-cutoff=6M", source, remote)[1]
    gateway.run_rclone("sync", remote, destination)
    assert read_files(destination) == read_files(source)

    gateway.run_rclone("purge", f"{remote}/many")
    assert len(list_keys(s3, "rclone")) == 4


def test_rclone_uses_a_shared_namespace_with_native_objects(pool, gateway, tmp_path):
    (tmp_path / "native").write_text("native")
    pool.run_command("namespace", "create", "Raw_data", "--shared")
    pool.run_command("sync", tmp_path, "lab-00:Raw_data/")
    (tmp_path / "new").write_text("new")
    # Old versions of rclone send the ACL `private` by default.
    acl = "--s3-acl=bucket-owner-full-control"
    with pytest.raises(subprocess.CalledProcessError):
        gateway.run_rclone("sync", "--s3-acl=private", tmp_path, "jesper:Raw_data")
    assert [row["key"] for row in pool.read_rows("ls", "lab-00:Raw_data")] == ["native"]
    gateway.run_rclone("sync", acl, tmp_path, "jesper:Raw_data")
    gateway.run_rclone("check", "--download", tmp_path, "jesper:Raw_data")
    gateway.run_rclone("moveto", acl, "jesper:Raw_data/native", "jesper:Raw_data/moved")
    assert pool.run_command("get", "lab-00:Raw_data/moved", lab="lab-01") == b"native"


@pytest.mark.parametrize("options", [[], ["--s3-list-chunk=1"], ["--s3-list-version=2", "--s3-list-chunk=2"]])
def test_rclone_lists_a_bucket_with_names_that_xml_cannot_carry(pool, gateway, bucket, tmp_path, options):
    for size, name in enumerate([b"a b+c", b"caf\xe9.txt", b"caf\xea.txt", b"d\x01", b"z"]):
        (tmp_path / os.fsdecode(name)).write_bytes(bytes(size))
    pool.run_command("sync", tmp_path, f"lab-00:{bucket}")
    listing, _ = gateway.run_rclone(
        "lsf", "--format=s", "--low-level-retries=2", *options, f"jesper:{bucket}"
    )
    assert sorted(listing.split()) == list("01234")


@pytest.mark.parametrize("options", [{"zarr_format": 2}, {}, {"shards": (100, 100)}])
def test_zarr_round_trip(gateway, bucket, options):
    store = {"store": f"s3://{bucket}/array", "storage_options": {"endpoint_url": gateway.endpoint}}
    for row_count in [200, 120]:
        expected = numpy.full((200, 200), -1.0)
        expected[:row_count] = numpy.random.default_rng(row_count).random((row_count, 200))
        array = zarr.create_array(
            **store, shape=(200, 200), chunks=(50, 50), dtype="f8", fill_value=-1, overwrite=True, **options
        )
        array[:row_count] = expected[:row_count]
        array = zarr.open_array(**store, mode="r")
        assert (array[:] == expected).all()
        assert (array[60:70, 110:120] == expected[60:70, 110:120]).all()
