"""Live handover: a reload replaces the agent's program and keeps every flow."""

import concurrent.futures
import json
import os
import signal
import socket
import subprocess

import pytest

from api_session import ApiSession
from attachments import UdpFlow
from dev_cluster import wait_until

SERVER = ("198.51.100.1", 7000)


@pytest.fixture
def config_path(tmp_path):
    path = tmp_path / "agent.conf"
    path.write_text("")
    return path


@pytest.fixture
def cluster(create_cluster, config_path):
    return create_cluster().start(f"--agent-argument=--config={config_path}")


def get_agent_pid(cluster):
    pid = cluster.get_nodes()["host-0"]["pid"]
    assert pid > 0, "the agent is not running"
    return pid


def reload_agent(cluster, expected_message="live handover complete"):
    log_path = cluster.log_directory / "host-0.log"
    previous_count = log_path.read_text().count(expected_message)
    os.kill(get_agent_pid(cluster), signal.SIGHUP)
    wait_until(lambda: log_path.read_text().count(expected_message) > previous_count, description=expected_message)


def open_connection(cluster):
    """Returns the VM's and the server's end of a TCP connection."""
    with cluster.create_socket("internet") as listener:
        listener.bind((SERVER[0], 0))
        listener.listen()
        client = cluster.create_socket("vm-0")
        client.connect(listener.getsockname())
        server = listener.accept()[0]
    server.settimeout(10)
    return client, server


def assert_connected(client, server):
    """The server sends first, so the agent cannot learn the flow or the VM's MAC address anew."""
    server.sendall(b"down")
    assert client.recv(16) == b"down"
    client.sendall(b"up")
    assert server.recv(16) == b"up"


def test_repeated_handovers_lose_no_datagram_and_leak_no_descriptor(cluster):
    connection = open_connection(cluster)
    server = cluster.create_socket("internet", socket.SOCK_DGRAM)
    server.bind(SERVER)
    client = cluster.create_socket("vm-0", socket.SOCK_DGRAM)
    client.connect(SERVER)

    def reload_and_count_descriptors():
        reload_agent(cluster)
        wait_until(lambda: cluster.get_metric("host-0", "blocknat_agent_reports_total") > 1)
        listing = subprocess.run(["ls", "-l", f"/proc/{get_agent_pid(cluster)}/fd"], capture_output=True, text=True)
        # The fast path is attached in the background.
        return sum("bpf" not in line for line in listing.stdout.splitlines())

    public_endpoints = set()
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        reloads = [executor.submit(reload_and_count_descriptors) for _ in range(6)]
        while not reloads[-1].done():
            payload = os.urandom(32)
            client.send(payload)
            request, public_endpoint = server.recvfrom(64)
            server.sendto(request, public_endpoint)
            assert client.recv(64) == payload
            public_endpoints.add(public_endpoint)

    assert len(public_endpoints) == 1
    assert_connected(*connection)
    # A leak adds a descriptor with each handover. A few short-lived sockets may be open at any time.
    assert reloads[-1].result() - reloads[0].result() < len(reloads) - 1


def test_handover_needs_no_control_plane(cluster):
    connection = open_connection(cluster)
    cluster.run_cli("dev", "kill", "controller-0", "controller-1", "controller-2")
    had_fast_path = cluster.get_metric("host-0", "blocknat_fast_path_enabled")
    reload_agent(cluster)
    wait_until(lambda: cluster.get_metric("host-0", "blocknat_fast_path_enabled") == had_fast_path)
    assert_connected(*connection)
    assert_connected(*open_connection(cluster))


def test_cli_reloads_hosts_in_order_and_reports_each_outcome(cluster, config_path):
    connection = open_connection(cluster)

    for config, expected_error in [("unknown-option = 1", "--check exited"),
                                   ('link = "192.0.2.1:7420"', "cannot bind")]:
        config_path.write_text(config)
        result = cluster.run_cli("host", "reload", "host-0", "host-1", check=False)
        assert result.returncode == 1 and expected_error in result.stderr
        assert ApiSession(cluster, "viewer").get("/v1/hosts/host-1/reload")["state"] == "none"

    config_path.write_text('link = "127.0.0.1:7420"')
    assert [status["state"] for status in cluster.get_json("host", "reload", "host-0", "host-1")] == ["succeeded"] * 2
    cluster.wait_for_listener("host-1", 7420)
    assert_connected(*connection)


def test_late_attempt_of_a_reload_request_starts_no_second_handover(cluster):
    api, path = ApiSession(cluster), "/v1/hosts/host-0/reload"

    def try_request(request_id):
        """Returns None while the agent has no session."""
        api.connection.request("POST", path, headers={"blocknat-request-id": request_id})
        response = api.connection.getresponse()
        status = json.load(response)
        return status if response.status == 200 else None

    reload_id = wait_until(lambda: try_request("1"))["id"]
    wait_until(lambda: api.send_request("GET", path, expected_status=None).get("state") == "succeeded", 60)

    status = wait_until(lambda: try_request("1"))

    assert (status["id"], status["state"]) == (reload_id, "succeeded")
    assert wait_until(lambda: try_request("2"))["id"] != reload_id


def test_reload_needs_an_admin_and_a_running_agent(cluster):
    for role in ("agent", "viewer", "orchestrator"):
        ApiSession(cluster, role, "host-0").send_request("POST", "/v1/hosts/host-0/reload", expected_status=403)
    api = ApiSession(cluster)
    assert api.get("/v1/hosts/host-0/reload")["state"] == "none"
    api.send_request("POST", "/v1/hosts/host-9/reload", expected_status=404)
    cluster.run_cli("dev", "kill", "host-1")
    api.send_request("POST", "/v1/hosts/host-1/reload", expected_status=503)


def test_failed_handover_keeps_flows_and_can_be_repeated(cluster, config_path):
    connection = open_connection(cluster)

    config_path.write_text("unknown-option = 1\n")
    reload_agent(cluster, "live handover cancelled")
    assert_connected(*connection)

    # The option is valid, so the successor fails only after it has replaced the running program.
    config_path.write_text('link = "192.0.2.1:7420"\n')
    reload_agent(cluster)
    assert "returning to the previous program" in (cluster.log_directory / "host-0.log").read_text()
    assert_connected(*connection)

    config_path.write_text('link = "127.0.0.1:7420"\n')
    reload_agent(cluster)
    cluster.wait_for_listener("host-0", 7420)
    assert_connected(*connection)


def test_failed_handover_returns_to_options_that_are_empty(cluster, config_path):
    config_path.write_text('link = ""\nflow-log = ""\n')
    reload_agent(cluster)
    connection = open_connection(cluster)

    config_path.write_text('link = "192.0.2.1:7420"\n')
    reload_agent(cluster)

    assert "returning to the previous program" in (cluster.log_directory / "host-0.log").read_text()
    assert_connected(*connection)


def test_reload_is_cancelled_while_the_flow_log_is_stalled(create_cluster, tmp_path):
    log_path = tmp_path / "flows.jsonl"
    os.mkfifo(log_path)  # Like a stalled disk, it blocks its writer until it has a reader.
    # In user space, the event is queued before the flow's first packet leaves.
    cluster = create_cluster().start("--hosts", 1, f"--agent-argument=--flow-log={log_path}",
                                     "--agent-argument=--fast-path=off")
    gateway = {"name": "shop", "tenant": "acme", "addresses": ["203.0.113.1"], "flow_log": True}
    cluster.apply_manifest(gateways=[gateway])
    flow = UdpFlow.open(cluster, "vm-0")

    reload_agent(cluster, "the disk of the flow log does not respond")

    wait_until(flow.passes_both)
    with open(log_path) as log:
        assert json.loads(log.readline())["vm"] == "vm-0"
        reload_agent(cluster)
