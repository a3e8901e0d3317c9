"""Prometheus evaluates deploy/alerts.yml during real faults. `scripts/test-alerts` provides it and runs this."""

import json
import os
import subprocess
import urllib.request
from pathlib import Path

import pytest

from regressions.harness.founded_pool import FoundedPool
from regressions.harness.support import require_within, wait_until

RULES = Path(__file__).parents[3] / "deploy" / "alerts.yml"
STATUS_ADDRESS, PROMETHEUS_ADDRESS = "127.0.0.1:9399", "127.0.0.1:9090"


def query_api(path):
    try:
        with urllib.request.urlopen(f"http://{PROMETHEUS_ADDRESS}/api/v1/{path}", timeout=10) as response:
            return json.load(response)["data"]
    except OSError:
        return {}


def list_alerts():
    """Includes the pending ones, which fire after their rule's `for`."""
    return {alert["labels"]["alertname"] for alert in query_api("alerts").get("alerts", [])}


def start_monitoring(pool):
    """The processes end with the test's process namespace."""
    node_config = (pool.get_node_directory("lab0.n0") / "node.toml").read_text()
    node_address = node_config.split('metrics_address = "')[1].split('"')[0]
    config = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(RULES)],
        "scrape_configs": [{"job_name": "jesper", "static_configs": [{"targets": [node_address, STATUS_ADDRESS]}]}],
    }
    (pool.directory / "prometheus.yml").write_text(json.dumps(config))
    commands = [
        [os.environ["JESPER_BINARY"], "--config", pool.get_config("lab0"), "status", "--serve"],
        [os.environ["JESPER_PROMETHEUS"], f"--web.listen-address={PROMETHEUS_ADDRESS}", "--config.file=prometheus.yml"],
    ]
    for command in commands:
        subprocess.Popen(command, cwd=pool.directory, stderr=subprocess.DEVNULL)


def assert_alerts(expected, absent=frozenset()):
    assert wait_until(lambda: expected <= (alerts := list_alerts()) and not absent & alerts, 90), list_alerts()


@pytest.mark.skipif("JESPER_PROMETHEUS" not in os.environ, reason="scripts/test-alerts runs this")
def test_alerts_follow_faults(is_control):
    with FoundedPool() as pool:
        pool.found_pool(6, 1, "--tier", "0,100kB,10")
        pool.run_client("lab0", "namespace", "create", "raw", should_check=True)
        pool.wait_until_healthy()
        start_monitoring(pool)
        require_within(lambda: query_api("query?query=jesper_shards").get("result"), 60, "the first scrape")
        outage_alerts = {"JesperNoQuorum", "JesperCopiesMissing", "JesperPossibleLoss", "JesperSurveyFails"}
        assert_alerts(set(), outage_alerts | {"JesperQuotaAlmostUsed", "JesperNodeDown", "JesperVersionsDiffer"})
        if is_control:
            return

        pool.run_client("lab0", "put", "-", "lab0:raw/key", input_text="x" * 92_000, should_check=True)
        assert_alerts({"JesperQuotaAlmostUsed"})
        pool.stop_node("lab1.n0")
        assert_alerts({"JesperCopiesMissing"}, {"JesperNoQuorum"})
        pool.stop_nodes(["lab2.n0", "lab3.n0"])
        assert_alerts({"JesperNoQuorum"})
        pool.start_nodes(["lab1.n0", "lab2.n0", "lab3.n0"])
        assert_alerts(set(), outage_alerts)

        pool.stop_nodes(["lab1.n0", "lab2.n0", "lab3.n0"])
        for lab in ("lab1", "lab2", "lab3"):
            pool.erase_disk(f"{lab}.n0")
            pool.start_node(f"{lab}.n0")
        assert_alerts({"JesperPossibleLoss"})
        pool.stop_nodes([f"lab{index}.n0" for index in range(6)])
        assert_alerts({"JesperSurveyFails", "JesperNodeDown"})
        assert all(rule["health"] == "ok" for group in query_api("rules")["groups"] for rule in group["rules"])
