"""The alert rules and the dashboard, checked with promtool and a real Prometheus."""

import concurrent.futures
import json
import re
import socket
import subprocess

import pytest
import yaml

from api_session import ApiSession
from dev_cluster import wait_until
from repository import REPOSITORY_DIRECTORY
from tcp_pairs import TcpServer

PROMETHEUS_DIRECTORY = REPOSITORY_DIRECTORY / "deploy/prometheus"
RULES = [rule for group in yaml.safe_load((PROMETHEUS_DIRECTORY / "alerts.yml").read_text())["groups"]
         for rule in group["rules"]]


def write_prometheus_config(cluster, path):
    config = yaml.safe_load((PROMETHEUS_DIRECTORY / "prometheus.yml").read_text())
    config["global"] = {"scrape_interval": "1s", "evaluation_interval": "1s"}
    config["rule_files"] = [str(PROMETHEUS_DIRECTORY / "alerts.yml")]
    for job, prefix in zip(config["scrape_configs"], ("controller", "border", "host"), strict=True):
        targets = [node["metrics"] for name, node in cluster.get_nodes().items() if name.startswith(prefix)]
        job["static_configs"] = [{"targets": targets}]
    path.write_text(yaml.dump(config))


@pytest.fixture
def run_query(cluster, tmp_path):
    """A function that returns the samples of a PromQL expression."""
    write_prometheus_config(cluster, tmp_path / "prometheus.yml")
    with socket.create_server(("127.0.0.1", 0)) as probe:
        endpoint = "{}:{}".format(*probe.getsockname())

    def query_server(expression):
        result = subprocess.run(["promtool", "query", "instant", "-o", "json", f"http://{endpoint}", expression],
                                capture_output=True, text=True)
        return json.loads(result.stdout) if result.returncode == 0 else []

    command = ["prometheus", f"--web.listen-address={endpoint}", "--config.file=prometheus.yml",
               "--storage.tsdb.path=data"]
    with subprocess.Popen(command, cwd=tmp_path) as server:
        yield query_server
        server.kill()


def test_rules_pass_their_unit_tests():
    subprocess.run(["promtool", "check", "config", "prometheus.yml"], cwd=PROMETHEUS_DIRECTORY, check=True)
    subprocess.run(["promtool", "test", "rules", "alerts_test.yml"], cwd=PROMETHEUS_DIRECTORY, check=True)


def test_billing_query_of_the_manual_counts_new_gateways_and_restarts_once(tmp_path):
    [query] = re.findall(r"```promql\n(.*?)```", (REPOSITORY_DIRECTORY / "docs/support.md").read_text(), re.DOTALL)
    series = {("old", "a"): "100x24 _x5 400x5 390 500x12", ("old", "b"): "100x24 200x5 _x19",
              ("new", "a"): "_x30 70 90x17", ("deleted", "a"): "5x24 8x2 _x22"}
    test = {"interval": "1h",
            "input_series": [{"series": f'blocknat_gateway_outbound_bytes_total{{gateway="{gateway}",'
                                        f'instance="{instance}"}}', "values": values}
                             for (gateway, instance), values in series.items()],
            "promql_expr_test": [{"expr": query, "eval_time": "48h", "exp_samples": [
                {"labels": f'{{gateway="{gateway}"}}', "value": value}
                for gateway, value in (("old", 400), ("new", 90), ("deleted", 3))]}]}
    (tmp_path / "test.yml").write_text(yaml.dump({"tests": [test]}))
    subprocess.run(["promtool", "test", "rules", tmp_path / "test.yml"], check=True)


def test_runbook_has_one_entry_per_alert():
    headings = re.findall(r"^### (Blocknat\w+)$", (REPOSITORY_DIRECTORY / "docs/runbook.md").read_text(), re.MULTILINE)
    assert sorted(headings) == sorted(rule["alert"] for rule in RULES if "alert" in rule)


def test_every_daemon_serves_health_and_well_formed_metrics(cluster):
    for name, node in cluster.get_nodes().items():
        responses = {path: subprocess.check_output(["curl", "-sSf", "--noproxy", "*", f"{node['metrics']}/{path}"])
                     for path in ("healthz", "readyz", "metrics")}
        result = subprocess.run(["promtool", "check", "metrics"], input=responses["metrics"], capture_output=True)
        assert result.returncode == 0, (name, result.stderr)


def test_rules_and_dashboard_work_on_a_live_cluster(cluster, run_query):
    dashboard = json.loads((REPOSITORY_DIRECTORY / "deploy/grafana/blocknat.json").read_text())
    expressions = [target["expr"].replace("$__rate_interval", "1m").replace("$gateway", ".*")
                   for panel in dashboard["panels"] for target in panel.get("targets", [])]
    metric_names = {name for rule in RULES for name in re.findall(r"[\w:]*blocknat_[\w:]+", rule["expr"])}
    for expression in [*expressions, *metric_names]:
        wait_until(lambda: run_query(expression), timeout=30, description=expression)
    wait_until(lambda: run_query("absent(ALERTS)"), description="no alert on a healthy cluster")

    ApiSession(cluster).update_resource("/v1/gateways/blog", addresses=[])
    server = TcpServer(cluster)

    def is_alert_firing(name):
        assert server.open_pairs("vm-2") == []
        return run_query(f'ALERTS{{alertname="{name}", alertstate="firing", tenant="globex"}}')

    for name in ("BlocknatFloorReduced", "BlocknatPoolExhausted"):
        wait_until(lambda: is_alert_firing(name), timeout=30, description=name)
    assert not run_query('ALERTS{tenant="acme"}')


def wait_for_condition(cluster, name, expected_value):
    wait_until(lambda: max(cluster.get_metric(f"controller-{index}", "blocknat_cluster_condition", condition=name)
                           for index in (0, 1)) == expected_value, timeout=30, description=f"{name}={expected_value}")


def test_suspended_revocation_and_stalled_watermark_are_exported_while_they_last(cluster):
    cluster.run_cli("dev", "kill", "controller-2")
    cluster.run_cli("apply", "-f", "-", input="settings: {host_timeout: 3s}")
    for condition, prefix in ("RevocationSuspended", "host"), ("WatermarkStalled", "border"):
        node_names = [name for name in cluster.get_nodes() if name.startswith(prefix)]
        for name in node_names:
            cluster.run_cli("dev", "pause", name)
        with concurrent.futures.ThreadPoolExecutor() as executor:
            change = executor.submit(cluster.run_cli, "apply", "-f", "-",
                                     input=f"gateways: [{{name: {prefix}, addresses: []}}]")
            wait_for_condition(cluster, condition, 1)
            for name in node_names:
                cluster.run_cli("dev", "resume", name)
            change.result()
        wait_for_condition(cluster, condition, 0)
