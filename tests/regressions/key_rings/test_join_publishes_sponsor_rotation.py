"""Lets an applicant join with a sponsor's public files while that sponsor has an unpublished root rotation."""

import shutil
import time

from regressions.harness.pool import Pool
from regressions.harness.support import describe_result


def check_join(is_control, is_rotation_repeated):
    with Pool(is_json=False) as pool:
        pool.start_all()
        sponsor, applicant, certificate = pool.directory / "lab-00", pool.root / "gauss", pool.root / "admit.toml"

        def run_lab_command(directory, *arguments):
            return pool.run_checked(*arguments, "--lab-dir", directory, lab=None).stdout

        pool.run_checked("namespace", "create", "raw")
        for user in ["alice", "bob"]:
            run_lab_command(sponsor, "user", "add", user)
        run_lab_command(sponsor, "user", "revoke", "alice")
        bob = shutil.move(sponsor / "users/bob", pool.root / "bob") / "client.toml"
        pool.run_checked("put", "-", "lab-00:raw/a", config=bob, input_text="saved value")

        run_lab_command(applicant, "lab", "create", "gauss")
        run_lab_command(applicant, "node", "add", "n1", "--address", "127.0.0.1:27400")
        run_lab_command(sponsor, "pool", "admit", applicant / "lab.toml", "-o", certificate)
        for index in [1, 2, 3]:
            run_lab_command(pool.directory / f"lab-{index:02}", "pool", "sign", certificate)
        online_copy = shutil.copytree(sponsor, pool.root / "online", ignore=shutil.ignore_patterns("nodes", "state"))
        run_lab_command(sponsor, "lab", "rotate-key", "--offline")
        if is_rotation_repeated:
            run_lab_command(online_copy, "lab", "rotate-key", "--force")

        public_files = pool.root / "public"
        public_files.mkdir()
        for name in ["pool.toml"] if is_control else ["pool.toml", "pool.updates"]:
            shutil.copy(sponsor / name, public_files)
        join = pool.run_command("lab", "join", "--pool", public_files / "pool.toml", "--lab-dir", applicant, lab=None)
        print(f"lab join: {describe_result(join)}")
        time.sleep(3)
        if evidence := pool.query_checked("evidence", "list", lab="lab-01"):
            return f"expected no evidence against a lab that published one rotation; got {evidence[0]['offender']} {evidence[0]['description']}"
        pool.run_command("pool", "labs", config=bob)
        results = {
            "get": pool.run_command("get", "lab-00:raw/a", config=bob),
            "put": pool.run_command("put", "-", "lab-00:raw/b", config=bob, input_text="second value"),
        }
        if failures := [
            f"{name} gives {describe_result(result)}" for name, result in results.items() if result.returncode
        ]:
            return f"expected lab-00's private data to be unaffected until `pool publish`; got: {'; '.join(failures)}"
    return None


def check_both_cases(is_control):
    violations = [check_join(is_control, is_repeated) for is_repeated in [False, True]]
    return " | ".join(filter(None, violations))


def test_join_publishes_sponsor_rotation(is_control):
    violation = check_both_cases(is_control)
    assert not violation, violation
