"""Faults and lies on real processes under load. Every test ends with a check of its whole history."""

import re
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from command_client import CommandError, parse_lab
from dev_pool import wait_until
from history import ANSWERED_STATUSES
from recorder import NAMESPACE, create_writer_fork, resume_forked_shards

OWNER_NODES = ("lab-00.n00", "lab-00.n01")
# The client's default timeout of 10 s, plus the start of a process on a busy machine.
MAX_REFUSAL_US = 15_000_000
HOT_KEY = {"namespace": NAMESPACE, "key": "key-000000"}
FULL_LISTING = {"op": "range", "namespace": NAMESPACE, "start": "", "end": None}


def assert_available(pool, **options):
    """A task also needs its worker's lab, so only record operations must be answered."""
    operations = [operation for operation in pool.run_load(**options) if "namespace" in operation]
    assert [operation for operation in operations if operation["status"] not in ANSWERED_STATUSES] == []


def assert_promises_kept(pool):
    assert pool.list_violations() == []
    recount, evidence = pool.history[-2:]
    assert recount["is_complete_recount"]
    assert evidence["status"] == "ok"


def copy_node_directory(pool, node, destination):
    pool.kill_nodes(node)
    shutil.copytree(pool.get_node_directory(node), destination)
    pool.start_nodes(node)


def test_two_replicas_down_are_tolerated_and_three_are_named(start_pool):
    pool = start_pool()
    stopped = pool.locate_shard()["replicas"][:3]
    with pool.run_background_load():
        pool.kill_nodes(*stopped[:2])
    assert_available(pool)
    pool.kill_nodes(stopped[2])
    requests = [HOT_KEY | {"op": "get"}, HOT_KEY | {"op": "put", "size": 16}, FULL_LISTING]
    with ThreadPoolExecutor() as executor:
        refusals = list(executor.map(pool.get_client().record_operation, requests))
    for refusal in refusals:
        assert refusal["exit_code"] == 4
        assert refusal["finished_us"] - refusal["started_us"] < MAX_REFUSAL_US
        assert all(node in refusal["error"] for node in stopped), refusal
    pool.history += refusals
    pool.start_nodes(stopped[0])
    wait_until(
        "the shard has a quorum", lambda: "lab-00" not in [row["owner"] for row in pool.list_problems("no_quorum")]
    )
    assert_available(pool)
    pool.start_nodes(*stopped[1:])
    assert_promises_kept(pool)


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_another_node_replaces_the_writer(start_pool, fault):
    pool = start_pool()
    writer = pool.locate_shard()["writer"]
    with pool.run_background_load():
        pool.signal_nodes(fault, writer)
    assert_available(pool)
    with pool.run_background_load():
        if fault == signal.SIGKILL:
            pool.start_nodes(writer)
        else:
            pool.signal_nodes(signal.SIGCONT, writer)
    assert_promises_kept(pool)


def test_operations_wait_out_a_restart_of_all_nodes(start_pool):
    pool = start_pool()
    nodes = pool.get_process_ids()
    with pool.run_background_load(duration_seconds=6):
        pool.kill_nodes(*nodes)
        time.sleep(3)
        pool.start_nodes(*nodes)
    for refusal in (row for row in pool.history if row["status"] == "refused" and row["op"] in ("put", "get")):
        assert refusal["finished_us"] - refusal["started_us"] > 3_000_000, refusal
    assert_promises_kept(pool)


def test_seals_during_a_status_survey_are_not_reported_as_lost_quorums(start_pool):
    pool = start_pool(split_record_count=5)
    problems = []
    with ThreadPoolExecutor() as executor:
        load = executor.submit(pool.run_load, range(8), duration_seconds=10, key_count=1000)
        while not load.done():
            problems += pool.list_problems("no_quorum")
    load.result()
    assert problems == []
    assert pool.get_status()["shard_count"] > 16
    assert_promises_kept(pool)


def test_others_read_while_the_owner_is_offline(start_pool):
    pool = start_pool()
    with pool.run_background_load(duration_seconds=2):
        pool.kill_nodes(*OWNER_NODES)
    for request in (HOT_KEY | {"op": "get"}, HOT_KEY | {"op": "history"}, FULL_LISTING):
        pool.history.append(pool.get_client(1).record_operation(request | {"owner": 0}))
        assert pool.history[-1]["status"] in ANSWERED_STATUSES, pool.history[-1]
    pool.start_nodes(*OWNER_NODES)
    assert_promises_kept(pool)


def test_lab_that_lost_every_disk_recovers(start_pool):
    pool = start_pool(split_record_count=20)
    with pool.run_background_load(owners=(0, 1)):
        pool.kill_nodes(*OWNER_NODES)
        for node in OWNER_NODES:
            shutil.rmtree(pool.get_node_directory(node) / "data")
        pool.start_nodes(*OWNER_NODES)
    pool.wait_for_five_copies()
    assert_available(pool)
    assert_promises_kept(pool)


def test_restored_backups_convict_nobody(start_pool, tmp_path):
    pool = start_pool()
    pool.run_load()
    for node in OWNER_NODES:
        copy_node_directory(pool, node, tmp_path / node)
    with pool.run_background_load(owners=(0, 1)):
        pool.kill_nodes(*OWNER_NODES)
        for node in OWNER_NODES:
            shutil.rmtree(pool.get_node_directory(node) / "data")
            # With the current record of its position, the node would detect the rollback by itself.
            for name in ("data", "store-position"):
                shutil.move(tmp_path / node / name, pool.get_node_directory(node) / name)
        pool.start_nodes(*OWNER_NODES)
    pool.wait_for_five_copies()
    assert_available(pool)
    assert_promises_kept(pool)


def test_two_nodes_from_one_directory_convict_nobody(start_pool, tmp_path):
    pool = start_pool()
    writer, clone = pool.locate_shard()["writer"], tmp_path / "clone"
    pool.kill_nodes(*set(OWNER_NODES) - {writer})
    copy_node_directory(pool, writer, clone)
    addresses = {row["node"]: row["address"] for row in pool.run_dev_command("status") if row["lab"] == "lab-00"}
    original_address = addresses.pop(writer)
    ((stopped_node, clone_address),) = addresses.items()
    pool.retire_nodes(stopped_node)
    config = (clone / "node.toml").read_text().replace(original_address, clone_address)
    (clone / "node.toml").write_text(re.sub("metrics_address.*", "", config))
    # A clone refuses to start while the original answers at its address.
    pool.signal_nodes(signal.SIGSTOP, writer)
    log_path = pool.start_extra_process("jesper", "node", "run", "--dir", clone)
    wait_until("the clone has started", lambda: "started" in log_path.read_text())
    pool.signal_nodes(signal.SIGCONT, writer)
    # Open connections stay with one process while new clients reach the other, so both act as the writer.
    for address in (clone_address, original_address):
        with pool.run_background_load():
            pool.get_client().run_command("node", "set", writer.split(".")[1], "--address", address)
    assert pool.processes[0].poll() is None
    pool.kill_extra_processes()
    pool.wait_for_five_copies()
    assert_available(pool)
    assert_promises_kept(pool)


def test_forks_are_caught_during_splits_and_an_outage(start_pool):
    pool = start_pool(split_record_count=20)
    old_key = {"namespace": NAMESPACE, "key": "old"}
    pool.history.append(pool.get_client(2).record_operation(old_key | {"op": "put", "size": 16}))
    fork = HOT_KEY | {"op": "equivocate", "at_us": 0, "size": 16, "seed": 2}
    trace = [
        fork | {"lab": 0, "key": "never-read"},
        fork | {"lab": 1},
        fork | {"lab": 1, "op": "put", "at_us": 1000, "seed": 4},
        # An odd seed forks at the counter of the key's current version.
        fork | old_key | {"lab": 2, "seed": 3},
        *(
            fork | {"lab": 3, "op": "put", "key": f"new-{index}", "at_us": index * 2000, "seed": 6}
            for index in range(200)
        ),
        fork | {"lab": 3, "at_us": 200_000},
        fork | {"lab": 4},
    ]
    with pool.run_background_load(owners=range(6)):
        stopped = pool.locate_shard(4)["replicas"][:2]
        pool.kill_nodes(*stopped)
        forks = [operation for operation in pool.run_trace(trace) if operation["op"] == "equivocate"]
    assert [operation["status"] for operation in forks] == ["ok"] * 5
    assert pool.get_client(7).record_operation(HOT_KEY | {"op": "get", "owner": 1})["status"] == "forked"
    pool.start_nodes(*stopped)
    pool.wait_for_five_copies()
    resume_forked_shards(pool.directory)
    assert_available(pool, owners=range(6))
    assert_promises_kept(pool)
    assert pool.history[-1]["offenders"] == [0, 1, 2, 3, 4]


def test_fork_by_the_writer_is_caught_although_its_only_holder_is_killed(start_pool):
    """The simulator's `stop_holder_of_rejected_head` stops the holder before any evidence exists."""
    pool = start_pool()
    log_paths = pool.start_forking_labs([0])
    pool.run_load()
    with ThreadPoolExecutor() as executor:
        killing = executor.submit(pool.kill_fork_recipient, log_paths)
        pool.run_trace(create_writer_fork(0, 1_000_000))
        holder = killing.result()
    pool.start_nodes(holder)
    resume_forked_shards(pool.directory)
    assert_promises_kept(pool)


def test_forked_shard_resumes_without_a_retired_replica(start_pool):
    pool = start_pool()
    pool.run_load()
    destroyed = pool.locate_shard()["replicas"][0]
    pool.run_trace([HOT_KEY | {"at_us": 0, "op": "equivocate", "lab": 0, "size": 16, "seed": 2}])
    pool.kill_nodes(destroyed)
    pool.retire_nodes(destroyed)
    (evidence,) = pool.get_client().run_command("evidence", "list")
    pool.get_client().run_command("evidence", "resume", evidence["id"], "--force")
    pool.wait_for_five_copies()
    assert_available(pool)
    assert_promises_kept(pool)


@pytest.mark.parametrize("lie", ["stale-heads", "omitted-records", "rewritten-history", "forged-receipts"])
def test_lying_replica_causes_no_wrong_answer(start_pool, lie):
    pool = start_pool()
    liar, lagging = pool.locate_shard()["replicas"][:2]
    log_path = pool.start_liar(liar, lie)
    assert_available(pool, operations_per_second=300)
    with pool.run_background_load():
        pool.kill_nodes(lagging)
        time.sleep(0.5)
        pool.start_nodes(lagging)
    assert lie in log_path.read_text()
    assert_promises_kept(pool)


@pytest.mark.parametrize("lie", ["dropped-values", "denied-values"])
def test_audits_replace_a_replica_that_drops_values(start_pool, lie):
    # A replica's lab with a second node may move the replica there for balance, before the liar has dropped a value.
    layout = ["--nodes-per-lab=1", "--first-lab-nodes=2"]
    pool = start_pool(layout=layout, audit_interval_ms=200, repair_grace_ms=30_000)
    liar = pool.locate_shard()["replicas"][0]
    pool.start_liar(liar, lie)
    put = {"op": "put", "lab": 0, "namespace": NAMESPACE, "size": 16}
    pool.run_trace([put | {"at_us": index * 500, "key": f"audited-{index}", "seed": index} for index in range(2000)])
    wait_until(f"{liar} is replaced", lambda: liar not in pool.locate_shard()["replicas"])
    assert [problem["node"] for problem in pool.list_problems("failed_audit")] == [liar]
    pool.wait_for_five_copies()
    assert_available(pool)
    assert liar not in pool.locate_shard()["replicas"]
    assert_promises_kept(pool)


def test_a_liar_cannot_move_to_its_honest_sibling_before_its_audit_fails(start_pool):
    pool = start_pool(audit_interval_ms=200, repair_grace_ms=30_000)
    # The sibling stays down until the challenges are pending, because an earlier move fails no audit.
    while True:
        liar = pool.locate_shard()["replicas"][0]
        (sibling,) = [node for node in pool.get_process_ids() if node != liar and parse_lab(node) == parse_lab(liar)]
        pool.kill_nodes(sibling)
        time.sleep(3)
        if liar in pool.locate_shard()["replicas"]:
            break
        pool.start_nodes(sibling)
    pool.kill_nodes(liar)
    log_path = pool.start_extra_process("jesper-bench", "lie", "--dir", pool.get_node_directory(liar), "denied-values")
    put = {"op": "put", "lab": 0, "namespace": NAMESPACE, "size": 16}
    pool.run_trace([put | {"at_us": index * 500, "key": f"audited-{index}", "seed": index} for index in range(2000)])
    wait_until(f"{liar} has denied a value repeatedly", lambda: '"count":32' in log_path.read_text())
    time.sleep(10)
    pool.start_nodes(sibling)
    wait_until(f"{liar} is replaced", lambda: liar not in pool.locate_shard()["replicas"])
    assert [problem["node"] for problem in pool.list_problems("failed_audit")] == [liar]
    pool.wait_for_five_copies()
    assert_available(pool)
    assert liar not in pool.locate_shard()["replicas"]
    assert_promises_kept(pool)


def test_retiring_a_tenth_of_the_nodes_restores_five_copies_and_reports_possible_loss(start_pool):
    pool = start_pool(lab_count=15, split_record_count=20, repair_grace_ms=15_000)
    pool.run_load(owners=range(3))
    with pool.run_background_load(owners=range(15)):
        destroyed = pool.locate_shard()["replicas"][:3]
        pool.kill_nodes(*destroyed)
        pool.retire_nodes(*destroyed)
    pool.wait_for_five_copies()
    key = f"{NAMESPACE}/key-000000"
    losses = [problem for problem in pool.list_problems("possible_loss") if problem["owner"] == "lab-00"]
    assert any(loss["start"] <= key and (loss["end"] is None or key < loss["end"]) for loss in losses)
    with pytest.raises(CommandError, match="accept-loss"):
        pool.get_client(1).run_command("ls", f"lab-00:{key}")
    for owner in {problem["owner"] for problem in pool.list_problems("possible_loss")}:
        pool.get_client(int(owner.removeprefix("lab-"))).run_command("accept-loss")
    assert_available(pool, owners=range(15))
    assert_promises_kept(pool)


def test_range_without_a_copy_is_refused_until_its_owner_repairs_it(start_pool):
    pool = start_pool(repair_grace_ms=15_000)
    assert pool.get_client().record_operation(HOT_KEY | {"op": "put", "size": 16})["status"] == "ok"
    destroyed = pool.locate_shard()["replicas"]
    pool.kill_nodes(*destroyed)
    pool.retire_nodes(*destroyed)
    read = HOT_KEY | {"op": "get", "owner": 0}
    assert pool.get_client(1).record_operation(read)["status"] == "refused"
    assert "lab-00" in [problem["owner"] for problem in pool.list_problems("no_quorum")]
    pool.get_client().run_command("repair", "--force", "--timeout=90s")
    assert pool.get_client(1).record_operation(read)["status"] == "absent"
    assert "lab-00" in [problem["owner"] for problem in pool.list_problems("possible_loss")]


def test_recount_includes_receipts_saved_just_before_a_fork(start_pool):
    pool = start_pool()
    pool.start_liar(pool.locate_shard()["replicas"][0], "stale-heads")
    recount = {"op": "tier", "recount": True}
    # These fill the liar's cache with valid pages that have no receipt.
    pool.history += [pool.get_client().record_operation(recount) for _ in range(15)]
    pool.run_trace([{"at_us": 0, "op": "task", "lab": 0, "task": "t", "worker": 1, "attempt": 0}])
    for name in ("put", "equivocate"):
        pool.run_trace([HOT_KEY | {"at_us": 0, "op": name, "lab": 0, "size": 16, "seed": 3}])
    assert [operation["status"] for operation in pool.history[-3:]] == ["ok"] * 3
    for _ in range(15):
        shutil.rmtree(pool.directory / "lab-00" / "state")
        pool.history.append(pool.get_client().record_operation(recount))
    assert pool.history[-1]["is_complete_recount"]
    resume_forked_shards(pool.directory)
    assert_promises_kept(pool)


def test_history_of_a_forked_shard_has_every_saved_version(start_pool):
    pool = start_pool()
    pool.start_liar(pool.locate_shard()["replicas"][0], "stale-heads")
    write = HOT_KEY | {"at_us": 0, "op": "put", "lab": 0, "size": 16, "seed": 2}
    read = HOT_KEY | {"op": "history", "owner": 0}
    reads = [read | {"at_us": 300_000 + index * 2000, "lab": index % 8, "client": index} for index in range(100)]
    for trace in ([write], reads, [write], [write | {"op": "equivocate", "seed": 3}, *reads]):
        assert {operation["status"] for operation in pool.run_trace(trace)} == {"ok"}
    resume_forked_shards(pool.directory)
    assert_promises_kept(pool)
