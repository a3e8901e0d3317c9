"""Job settings and job states."""

import re

from .support import wait_until


def set_job_setting(pool, node, key, value):
    """Sets `key` in the [jobs] table of node.toml. It applies at the next start of `node`."""
    path = pool.get_node_directory(node) / "node.toml"
    text = re.sub(rf"^{key} = .*\n", "", path.read_text(), flags=re.MULTILINE)
    path.write_text(text.replace("[jobs]\n", f"[jobs]\n{key} = {value}\n"))


def get_job_status(pool, job, **options):
    return (pool.query_json("job", "status", job, **options) or [{"state": "unknown"}])[0]


def wait_for_job(pool, job, timeout_seconds, **options):
    """Returns the status of `job` once it has ended, or its last status after `timeout_seconds`."""
    wait_until(
        lambda: get_job_status(pool, job, **options)["state"] not in ("queued", "running", "unknown"),
        timeout_seconds,
        0.5,
    )
    return get_job_status(pool, job, **options)
