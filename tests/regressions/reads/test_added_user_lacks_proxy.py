"""A new user's config, and a new node's, has the settings through which the lab's admin reaches the pool."""

import tomllib

from regressions.harness.pool import Pool

SETTINGS = {"proxy": "http://127.0.0.1:3128", "no_proxy": ["127.0.0.0/8"]}
ADDRESSES = {"node.example:7400": "127.0.0.1:7400"}


def test_added_user_lacks_proxy(is_control):
    with Pool() as pool:
        pool.start_all()
        config = pool.get_config()
        if not is_control:
            lines = [f"{name} = {value!r}" for name, value in SETTINGS.items()]
            lines += [f"addresses.{published!r} = {dialed!r}" for published, dialed in ADDRESSES.items()]
            config.write_text("\n".join([*lines, config.read_text()]))
        pool.run_checked("user", "add", "alice", "--lab-dir", config.parent)
        pool.run_checked("node", "add", "n01", "--address", "127.0.0.1:7399", "--lab-dir", config.parent)
        admin, user, node = (
            tomllib.loads(path.read_text())
            for path in (config, pool.get_config(user="alice"), config.parent / "nodes/n01/node.toml")
        )
        for name in [*SETTINGS, "addresses"]:
            assert user.get(name) == admin.get(name), name
        assert node.get("addresses") == admin.get("addresses")
