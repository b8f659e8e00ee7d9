"""Each gateway's traffic is counted exactly once, by hour, and a tenant sees only its own."""

import csv
import io
import os
import signal
import socket
import time

from api_session import ApiSession
from clock_offset import build_clock_library
from dev_cluster import wait_until

CONTROLLERS = ("controller-0", "controller-1", "controller-2")
COUNTERS = ("created_flows", "outbound_bytes", "inbound_bytes", "outbound_packets", "inbound_packets")
HEADER_BYTES, REQUEST_BYTES, REPLY_BYTES = 28, 100, 1000


class DatagramClient:
    """Exchanges datagrams, whose counts are known exactly."""

    def __init__(self, cluster, vm_name):
        self.cluster, self.vm_name = cluster, vm_name
        self.flow_count = self.exchange_count = 0
        self.server = cluster.create_socket("internet", socket.SOCK_DGRAM)
        self.server.bind(("198.51.100.1", 0))
        self.open_flow()

    def open_flow(self):
        self.client = self.cluster.create_socket(self.vm_name, socket.SOCK_DGRAM)
        self.client.connect(self.server.getsockname())
        self.flow_count += 1

    def exchange_datagrams(self, count):
        for _ in range(count):
            self.client.send(bytes(REQUEST_BYTES))
            self.server.sendto(bytes(REPLY_BYTES), self.server.recvfrom(2000)[1])
            self.client.recv(2000)
        self.exchange_count += count

    def get_expected_counts(self):
        count = self.exchange_count
        return [self.flow_count, count * (HEADER_BYTES + REQUEST_BYTES), count * (HEADER_BYTES + REPLY_BYTES),
                count, count]


def sum_usage(rows, tenant):
    return [sum(int(row[name]) for row in rows if row["tenant"] == tenant) for name in COUNTERS]


def wait_for_usage(cluster, expected_counts):
    """Waits until every controller's API and metrics have these counts for the tenant acme."""
    def read_counts(index):
        rows = ApiSession(cluster, server_index=index).send_request("GET", "/v1/usage", None, None).get("usage", [])
        counts = sum_usage(rows, "acme")
        assert all(count <= expected for count, expected in zip(counts, expected_counts)), (counts, expected_counts)
        return counts, [cluster.get_metric(CONTROLLERS[index], f"blocknat_gateway_{name}_total", tenant="acme")
                        for name in COUNTERS]

    for index in range(len(CONTROLLERS)):
        wait_until(lambda: read_counts(index) == (expected_counts, expected_counts), 60, f"{expected_counts=}")


def wait_for_controllers(cluster):
    for node in map(cluster.get_nodes().get, CONTROLLERS):
        wait_until(lambda: cluster.run_cli("--server", node["address"], "get", "vms", check=False).returncode == 0, 60)


def wait_for_log(cluster, text, count):
    wait_until(lambda: (cluster.log_directory / "host-0.log").read_text().count(text) >= count, description=text)


def test_traffic_is_counted_once_through_restarts_and_deletions(create_cluster, fast_path_mode, packet_path_arguments):
    cluster = create_cluster().start("--hosts", 1, "--borders", 1, *packet_path_arguments)
    client = DatagramClient(cluster, "vm-0")
    client.exchange_datagrams(10)
    wait_for_usage(cluster, client.get_expected_counts())

    cluster.run_cli("dev", "kill", *CONTROLLERS)
    client.exchange_datagrams(20)
    cluster.run_cli("dev", "kill", "host-0")
    if fast_path_mode == "on":
        client.exchange_datagrams(40)
    cluster.run_cli("dev", "start", "host-0")
    wait_for_log(cluster, "vm=vm-0 attached", 2)
    client.exchange_datagrams(80)
    os.kill(cluster.get_nodes()["host-0"]["pid"], signal.SIGHUP)
    wait_for_log(cluster, "live handover complete", 1)
    cluster.run_cli("dev", "start", *CONTROLLERS)
    wait_for_controllers(cluster)
    client.exchange_datagrams(160)
    cluster.apply_manifest(delete=[{"kind": "gateway", "name": "shop"}] + [
        {"kind": "vm", "name": vm["name"]} for vm in cluster.get_json("get", "vms")["vms"]])
    wait_for_usage(cluster, client.get_expected_counts())

    cluster.run_cli("dev", "power-off", "host-0")
    cluster.run_cli("dev", "kill", "controller-0")
    cluster.run_cli("dev", "start", "--disk", "empty", "controller-0")
    wait_for_controllers(cluster)
    wait_for_usage(cluster, client.get_expected_counts())


def test_traffic_is_counted_when_the_agents_memory_is_erased(create_cluster, fast_path_mode, packet_path_arguments):
    cluster = create_cluster().start("--hosts", 1, "--borders", 1, *packet_path_arguments)
    client = DatagramClient(cluster, "vm-0")
    client.exchange_datagrams(10)
    cluster.run_cli("dev", "kill", "host-0")
    if fast_path_mode == "on":
        client.exchange_datagrams(20)

    (cluster.directory / "dev-cluster/disks/host-0/agent.lock").unlink()
    cluster.run_cli("dev", "start", "host-0")

    wait_for_usage(cluster, client.get_expected_counts())


def test_power_loss_during_an_outage_of_the_controllers_keeps_the_saved_traffic(create_cluster):
    cluster = create_cluster().start("--hosts", 1, "--borders", 1)
    client = DatagramClient(cluster, "vm-0")
    client.exchange_datagrams(1)
    cluster.run_cli("dev", "kill", *CONTROLLERS)
    client.exchange_datagrams(30)
    time.sleep(10)  # The promised bound.

    cluster.run_cli("dev", "power-off", "host-0")
    cluster.run_cli("dev", "start", "host-0", *CONTROLLERS)

    wait_for_controllers(cluster)
    wait_for_usage(cluster, client.get_expected_counts())


def test_ended_hour_is_complete_only_for_the_gateways_of_reporting_hosts(create_cluster, tmp_path):
    cluster = create_cluster()
    hour_end = int(time.time()) + 25
    cluster.environment["LD_PRELOAD"] = str(build_clock_library(tmp_path / "clock.so", -(hour_end % 3600)))
    cluster.start("--controllers", 1, "--hosts", 3, "--borders", 1)
    # The gateway blog keeps one VM, on host-2, whose leases outlast the test.
    cluster.apply_manifest(settings={"host_timeout": "10m"}, delete=[{"kind": "vm", "name": "vm-2"}])
    clients = {"acme": DatagramClient(cluster, "vm-0"), "globex": DatagramClient(cluster, "vm-3")}
    for client in clients.values():
        client.exchange_datagrams(5)
    wait_until(lambda: sum_usage(cluster.get_json("usage")["usage"], "globex")[-1] == 5)
    cluster.run_cli("dev", "pause", "host-2")
    hour = cluster.get_json("usage", "--tenant", "globex")["usage"][-1]["hour"]
    assert not cluster.get_json("usage")["complete"]

    period = ("--from", hour, "--to", hour.replace("00:00.", "59:00."))
    wait_until(lambda: cluster.get_json("usage", "--tenant", "acme", *period)["complete"], 60)
    result = cluster.run_cli("usage", *period, "-o", "csv")
    rows = list(csv.DictReader(io.StringIO(result.stdout)))
    assert [(row["tenant"], row["complete"]) for row in rows] == [("acme", "true"), ("globex", "false")]
    assert "incomplete" in result.stderr
    assert sum_usage(rows, "acme") == clients["acme"].get_expected_counts()
    assert [line.split()[-1] for line in cluster.run_cli("usage", *period).stdout.splitlines()] == [
        "COMPLETE", "yes", "no"]
    assert "no records before" in cluster.run_cli("usage", "--from", "48h").stderr
    # The paused host reports nothing for the next hour, which must not look like one without traffic.
    wait_until(lambda: any(row["hour"] > hour for row in cluster.get_json("usage", "--tenant", "globex")["usage"]), 60)


def test_roles_and_invalid_requests(shared_cluster):
    viewer, tenant = ApiSession(shared_cluster, "viewer"), ApiSession(shared_cluster, "tenant", "acme")
    wait_until(lambda: {row["tenant"] for row in viewer.get("/v1/usage")["usage"]} == {"acme", "globex"})
    assert {row["tenant"] for row in tenant.get("/v1/usage")["usage"]} == {"acme"}
    tenant.send_request("GET", "/v1/usage?tenant=globex", expected_status=403)
    for role in "hypervisor", "agent":
        ApiSession(shared_cluster, role, "host-0").send_request("GET", "/v1/usage", expected_status=403)
    for query in "from=1h&to=2h", "from=2999-01-01T00:00:00Z", "to=x", "tenant=", "tenant=%3Da", "page_token=x":
        viewer.send_request("GET", f"/v1/usage?{query}", expected_status=400)
    assert shared_cluster.run_cli("get", "vms", "-o", "csv", check=False).returncode == 2
