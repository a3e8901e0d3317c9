"""Addresses and name patterns select exactly what they name."""

import jesper

from regressions.harness.pool import Pool


def test_snapshot_listing_address_reads_current_value(is_control):
    with Pool() as pool:
        pool.start_all()
        client = jesper.Client(pool.get_config(), timeout=60)
        client.create_namespace("raw")
        client.put("lab-00:raw/runs/1", b"cited")
        client.create_snapshot("v1", namespace="raw")
        client.put("lab-00:raw/runs/1", b"corrected")
        root, options = ("lab-00:raw@v1", {}) if is_control else ("lab-00:raw", {"snapshot": "v1"})
        address = f"{root}/runs/1"
        infos = [
            *client.list(f"{root}/runs/", **options),
            *client.list_directory(f"{root}/runs/", **options).objects,
            *client.get_many([address], **options),
            client.stat(address, **options),
            client.get(address, **options),
        ]
        if not is_control:
            infos += [client.open_reader(address, **options).info, client.get_file(address, pool.root / "1", **options)]
        assert [client.get(info.address).value for info in infos] == [b"cited"] * (5 if is_control else 7)


def test_find_name_omits_non_ascii_keys(is_control):
    letters = "um" if is_control else "µm"
    with Pool() as pool:
        pool.start_all()
        pool.run_checked("namespace", "create", "raw")
        for letter in letters:
            pool.save_value(f"lab-00:raw/scans/10{letter}m.tif", "scan")
        for pattern in ("10?m.tif", f"10[{letters}]m.tif"):
            assert len(pool.query_checked("find", "lab-00:raw", "--name", pattern)) == 2, pattern
