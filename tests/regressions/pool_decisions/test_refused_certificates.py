"""A complete certificate that `pool publish` has refused must never take effect. `--control` leaves it unused."""

import re
import tomllib

from regressions.harness.certificates import restart_with_certificates, set_running_nodes, sign_offline
from regressions.harness.pool import Pool
from regressions.harness.support import describe_result, require, require_within, wait_until

SPONSORS, LYING_LAB = ["lab-00", "lab-01", "lab-02", "lab-03"], "lab-04"
QUOTA_BYTES = 20_000_000_000_000
# Without the fix, a refused certificate reaches every node within a second.
OBSERVATION_SECONDS = 5


def create_pool(lab_count=7):
    return Pool(f"--labs={lab_count}", "--nodes-per-lab=1", "--sponsor-count=4", timeout="60s")


def spread_refused_certificates(pool, paths):
    """The lying lab uses every flag, and then gives the files to its own node."""
    for path in paths:
        result = pool.run_command("pool", "publish", path, "--force", "--without-quorum", lab=LYING_LAB)
        require(result.returncode == 1, f"expected a refusal; got {describe_result(result)}")
    restart_with_certificates(pool, f"{LYING_LAB}.n00", paths)


def create_applicant(pool, directory_name, address):
    """Returns the path of the new lab's `lab.toml`, and its node list."""
    pool.run_checked("lab", "create", "gauss", "--lab-dir", directory_name, lab=None)
    pool.run_checked("node", "add", "n1", "--lab-dir", directory_name, "--address", address, lab=None)
    path = pool.root / directory_name / "lab.toml"
    return path, tomllib.loads(path.read_text())["lab"]


def test_refused_removal_leaves_five_labs(is_control):
    with create_pool() as pool:
        pool.start_all()
        published, refused = [sign_offline(pool, lab, SPONSORS, "remove", lab) for lab in ("lab-06", "lab-05")]
        pool.run_checked("pool", "publish", published, "--force")
        spread_refused_certificates(pool, [] if is_control else [refused])
        count_labs = lambda: sum(row["state"] != "removed" for row in pool.query_checked("pool", "labs"))
        assert not wait_until(lambda: count_labs() != 6, OBSERVATION_SECONDS), f"{count_labs()} labs remain"


def test_refused_amendment_replaces_confirmed_one(is_control):
    """Without the fix, the amendment with the highest hash wins."""
    with create_pool() as pool:
        pool.start_all()
        published, *refused = [
            sign_offline(pool, f"{quota}.toml", SPONSORS, "amend", "--tier", f"0,{quota},10000")
            for quota in [QUOTA_BYTES, *range(1000, 1016)]
        ]
        pool.run_checked("pool", "publish", published)
        spread_refused_certificates(pool, [] if is_control else refused)
        get_quota = lambda: pool.query_checked("pool", "settings")[0]["tier_table"]["tiers"][0]["quota_bytes"]
        assert not wait_until(lambda: get_quota() != QUOTA_BYTES, OBSERVATION_SECONDS), f"the quota is {get_quota()}"


def test_proposer_replaces_keys_of_applicant(is_control):
    with create_pool() as pool:
        lab_path, applicant = create_applicant(pool, "gauss", "127.0.0.1:7998")
        _, forged = create_applicant(pool, "forged", "127.0.0.1:7999")
        path = sign_offline(pool, "admit.toml", [LYING_LAB], "admit", lab_path)
        text = re.sub(r'signatures = ".*"', 'signatures = "00000000"', path.read_text(), count=1)
        if not is_control:
            text = text.replace(applicant["nodes"][0], forged["nodes"][0])
            text = text.replace(applicant["users"][0]["key"], forged["users"][0]["key"])
        for edited_text in [text] if is_control else [text, re.sub(r'application = ".*"\n', "", text)]:
            path.write_text(edited_text)
            result = pool.run_command("pool", "sign", path, "--offline", "--lab-dir", pool.get_lab_directory())
            assert ("has not signed the node list" in result.stderr) != is_control, describe_result(result)
            assert (result.returncode == 0) == is_control, describe_result(result)


def test_published_removal_that_keeps_data_erases_it(is_control):
    with create_pool(8) as pool:
        pool.start_all()
        plain = sign_offline(pool, "plain.toml", SPONSORS, "remove", "lab-07")
        erasure = sign_offline(pool, "erasure.toml", SPONSORS, "remove", "lab-07", "--erase-after", "1h")
        pool.run_checked("pool", "publish", plain if is_control else erasure, "--force")
        result = pool.run_command("pool", "publish", plain, "--force")
        assert (result.returncode == 0) == is_control, describe_result(result)
        assert is_control or "its data is erased after 3600 s" in result.stderr, describe_result(result)


def test_forced_admissions_split_membership(is_control):
    """Two admissions of one lab are published with every flag, during opposite outages."""
    with create_pool(6) as pool:
        pool.start_all()
        lab_path, _ = create_applicant(pool, "gauss", "127.0.0.1:7998")
        paths = [
            sign_offline(pool, f"{cap}.toml", SPONSORS, "admit", lab_path, "--weight-cap", cap, "--without-quorum")
            for cap in (200, 300)
        ]
        for path, nodes in [] if is_control else zip(paths, (pool.nodes[:3], pool.nodes[3:]), strict=True):
            set_running_nodes(pool, nodes)
            result = pool.run_command("pool", "publish", path, "--force", "--without-quorum", timeout="5s")
            assert result.returncode == 4, describe_result(result)
        set_running_nodes(pool, pool.nodes)
        require_within(lambda: pool.run_command("pool", "publish", paths[1]).returncode == 0, 120, "the admission")
        pool.run_checked("lab", "join", "--pool", pool.directory / "pool.toml", "--lab-dir", "gauss", lab=None)
        assert [row["weight_cap"] for row in pool.query_checked("pool", "labs") if row["lab"] == "gauss"] == [300]
