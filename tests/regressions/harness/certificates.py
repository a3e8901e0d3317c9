"""Sponsors' certificates, and what a lying lab can do with their files."""

import signal
import struct
import tomllib

LIMIT_NAMES = [
    "split_record_count",
    "split_byte_count",
    "split_updates_per_second",
    "max_shards_per_owner",
    "repair_grace_ms",
    "repair_bytes_per_second",
    "audit_interval_ms",
    "fork_penalty_ms",
]
REMOVE_TAG, AMEND_TAG = 1, 4


def sign_offline(pool, file_name, sponsors, *proposal):
    """Returns the path of an unpublished certificate with the signatures of `sponsors`."""
    path = pool.root / file_name
    for index, sponsor in enumerate(sponsors):
        arguments = ["sign", path] if index else [*proposal, "-o", path]
        pool.run_checked("pool", *arguments, "--lab-dir", pool.get_lab_directory(sponsor), "--offline", lab=None)
    return path


def encode_certificate(path):
    """Returns `MembershipUpdate::Certificate` with the signatures and the removal or amendment in `path`."""
    certificate = tomllib.loads(path.read_text())["certificate"]
    if "remove" in certificate["decision"]:
        decision = bytes([REMOVE_TAG]) + bytes.fromhex(certificate["decision"]["remove"])
    else:
        amendment = certificate["decision"]["amend"]
        table, limits = amendment["tier_table"], map(amendment["limits"].get, LIMIT_NAMES)
        decision = struct.pack(
            "<BI8QQI", AMEND_TAG, amendment["number"], *limits, table["min_requesters"], len(table["tiers"])
        )
        for tier in table["tiers"]:
            decision += struct.pack("<3Q", tier["threshold"], tier["quota_bytes"], tier["max_job_tasks"])
        decision += struct.pack("<I", 0)
    return b"\0" + bytes.fromhex(certificate["signatures"]) + decision


def restart_with_certificates(pool, node, paths):
    """Replaces the `pool.updates` of `node` by the certificates at `paths`."""
    pool.stop_node(node, signal.SIGTERM)
    updates = struct.pack("<I", len(paths)) + b"".join(map(encode_certificate, paths))
    (pool.get_node_directory(node) / "pool.updates").write_bytes(b"jesper-updates\x03" + updates)
    pool.start_node(node)
    pool.wait_until_listening([node])


def set_running_nodes(pool, nodes):
    pool.stop_nodes([node for node in pool.processes if node not in nodes])
    pool.start_nodes([node for node in nodes if node not in pool.processes])
    pool.wait_until_listening(nodes)
