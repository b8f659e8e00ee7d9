"""The CNI plugin, chained after Debian's plugins by libcni."""

import concurrent.futures
import json
import os
import re
import shutil
import socket

import pytest
from scapy.all import IP, UDP, Dot1Q, Ether, raw

from attachments import PUBLIC_ADDRESSES, UdpFlow, declare_vm, receive_token, start_region
from cni_runtime import GO_PATH, REFERENCE_PLUGIN_DIRECTORY, Runtime, build_client
from dev_cluster import wait_until
from known_bugs import assert_fixed, mark_known_bug
from repository import REPOSITORY_DIRECTORY
from tcp_pairs import SERVER_ADDRESS

pytestmark = pytest.mark.skipif(
    not (shutil.which("go") and GO_PATH.exists() and REFERENCE_PLUGIN_DIRECTORY.exists()), reason="needs libcni")


@pytest.fixture(scope="session")
def client_path(tmp_path_factory):
    return build_client(tmp_path_factory.mktemp("cni-client"))


@pytest.fixture(scope="module")
def region(create_module_cluster):
    return start_region(create_module_cluster(), "auto", host_count=2)


@pytest.fixture
def runtime(region, tmp_path, client_path):
    """Each test uses its own network name and subnet, and leaves no VM."""
    runtime = Runtime(region, tmp_path, client_path)
    with runtime.resources:
        yield runtime
    region.apply_manifest(delete=[{"kind": "vm", "name": vm["name"]} for vm in runtime.list_vms()])


@pytest.fixture
def own_runtime(create_cluster, tmp_path, client_path):
    """For a test that injects faults."""
    runtime = Runtime(start_region(create_cluster(), "auto"), tmp_path, client_path)
    with runtime.resources:
        yield runtime


def get_source_address(sender, receiver, destination):
    receiver.bind((destination, 0))
    sender.sendto(b"token", receiver.getsockname())
    return receive_token(receiver, b"token", timeout=10)[0]


def add_public_neighbor(runtime, interface, subnet):
    """Returns a namespace with the address `subnet`.2, behind the host's `interface` with `subnet`.1."""
    neighbor = runtime.create_container()
    runtime.host_namespace.run_script(f"""
        ip link add {interface} up type veth peer name eth0 netns {neighbor.namespace.path}
        ip address add {subnet}.1/24 dev {interface}""")
    neighbor.namespace.run_script(f"ip link set eth0 up; ip address add {subnet}.2/24 dev eth0")
    return neighbor


def use_static_address(network, address):
    gateway = address.rpartition(".")[0] + ".1"
    network["plugins"][0]["ipam"] = {"type": "static", "addresses": [{"address": f"{address}/24", "gateway": gateway}],
                                     "routes": [{"dst": "0.0.0.0/0"}]}
    return network


@pytest.mark.parametrize("main_plugin, version, subnet", [("bridge", "1.0.0", "10.1.0"), ("ptp", "0.4.0", "10.2.0")])
def test_only_internet_traffic_takes_the_nat(runtime, main_plugin, version, subnet):
    network = runtime.make_network(main_plugin, f"{subnet}.0/24", main_plugin, version=version,
                                   internal_prefixes=["192.0.2.0/24"])
    runtime.host_namespace.run_script("ip address replace 172.20.0.1 dev lo; ip address replace 192.0.2.1 dev lo")
    container = runtime.add_container(network, "K8S_POD_NAMESPACE=team", "K8S_POD_NAME=web")
    flow = container.open_flow()
    neighbor = runtime.add_container(network)

    assert flow.public_endpoint[0] == PUBLIC_ADDRESSES["shop"]
    assert container.result["cniVersion"] == version
    assert {vm["name"][:-17] for vm in runtime.list_vms()} == {"team.web", neighbor.id}
    assert get_source_address(container.create_socket(), neighbor.create_socket(),
                              neighbor.address) == container.address
    for host_address in "172.20.0.1", "192.0.2.1":
        receiver = runtime.cluster.create_socket("host-0", socket.SOCK_DGRAM)
        assert get_source_address(container.create_socket(), receiver, host_address) == container.address
    runtime.run_chain("check", network, container)

    for _ in range(2):
        runtime.run_chain("del", network, container)
    wait_until(lambda: [vm["address"] for vm in runtime.list_vms()] == [neighbor.address])
    neighbor.open_flow()


@pytest.mark.parametrize("main_plugin, subnet", [("bridge", "10.3.0"), ("ptp", "10.4.0")])
def test_host_firewall_applies_and_masquerading_does_not(own_runtime, main_plugin, subnet):
    runtime = own_runtime
    if not os.path.exists("/proc/sys/net/bridge"):
        pytest.skip("needs br_netfilter")
    runtime.host_namespace.run_script("""iptables -A FORWARD -p tcp --dport 25 -j DROP
        sysctl -q net.bridge.bridge-nf-call-iptables=1""")
    network = runtime.make_network("filtered", f"{subnet}.0/24", main_plugin, other_plugins=[{"type": "firewall"}])
    container = runtime.add_container(network)

    assert container.open_flow().public_endpoint[0] == PUBLIC_ADDRESSES["shop"]
    denied = UdpFlow(runtime.cluster, container.create_socket())
    runtime.host_namespace.run_script(f"iptables -I FORWARD -p udp --dport {denied.server_port} -j DROP")
    assert not denied.passes_request()
    runtime.run_chain("check", network, container)


def test_guest_behind_a_redirect_connects_with_the_routes_of_the_result(runtime):
    """Kata and Firecracker's tc-redirect-tap join the container's interface to their VM's in this way."""
    network = runtime.make_network("redirect", "10.5.0.0/24", "ptp")
    sandbox, guest = runtime.add_container(network), runtime.create_container()
    mac_address = sandbox.result["interfaces"][-1]["mac"]
    sandbox.namespace.run_script(f"""
        ip link add tap0 up type veth peer name eth0 address {mac_address} netns {guest.namespace.path}
        for pair in eth0:tap0 tap0:eth0; do
          tc qdisc add dev ${{pair%:*}} ingress
          tc filter add dev ${{pair%:*}} ingress u32 match u32 0 0 action mirred egress redirect dev ${{pair#*:}}
        done""")
    guest.namespace.run_script(f"ip link set eth0 up; ip address add {sandbox.address}/24 dev eth0;" + ";".join(
        f"ip route add {route['dst']} dev eth0 " + (f"via {route['gw']}" if "gw" in route else "")
        for route in sandbox.result["routes"]))

    assert guest.open_flow().public_endpoint[0] == PUBLIC_ADDRESSES["shop"]


def test_pod_cannot_choose_its_gateway(runtime):
    network = runtime.make_network("tenants", "10.6.0.0/24", gateway=None, args={"cni": {"gateway": "shop"}},
                                   namespace_gateways={"sales": "shop", "research": "lab"})
    container = runtime.add_container(network, "K8S_POD_NAMESPACE=research", "gateway=shop", "GATEWAY=10.6.0.1")
    assert container.open_flow().public_endpoint[0] == PUBLIC_ADDRESSES["lab"]

    for arguments, cause in [(["K8S_POD_NAMESPACE=other"], "is not listed"),
                             (["K8S_POD_NAMESPACE=research", "K8S_POD_NAME=a;K8S_POD_NAMESPACE=sales"], "unique key")]:
        refused = runtime.create_container()
        assert cause in runtime.run_chain("add", network, refused, *arguments, check=False).stderr
        runtime.run_chain("del", network, refused, *arguments)
    assert len(runtime.list_vms()) == 1


@pytest.mark.parametrize("previous_container", ["deleted", "ended", "running"])
def test_successor_with_the_same_identity_gets_no_reply(runtime, previous_container):
    """It has the previous container's ID, interface name, MAC address, address and port."""
    def add_container(gateway):
        network = use_static_address(runtime.make_network("reuse", None, gateway=gateway, main_options={
            "ipMasq": False}), "10.7.0.5")
        return network, runtime.add_container(network, "MAC=02:00:00:00:00:05", container_id="web")

    network, first = add_container("shop")
    flow = first.open_flow()
    port = flow.client.getsockname()[1]
    if previous_container == "deleted":
        runtime.run_chain("del", network, first)
    elif previous_container == "ended":
        first.resources.close()

    _, second = add_container("lab")
    receiver = second.create_socket()
    receiver.bind(("", port))
    flow.server.sendto(b"late reply", flow.public_endpoint)
    second_flow = UdpFlow(runtime.cluster, receiver)
    second_flow.server = flow.server

    assert second_flow.passes_request(timeout=10) and second_flow.public_endpoint[0] == PUBLIC_ADDRESSES["lab"]
    flow.server.sendto(b"late reply", flow.public_endpoint)
    flow.server.sendto(b"own reply", second_flow.public_endpoint)
    receiver.settimeout(10)
    assert receiver.recv(100) == b"own reply"
    wait_until(lambda: [vm["gateway"] for vm in runtime.list_vms()] == ["lab"])


def test_concurrent_calls_keep_the_running_containers(runtime):
    networks = {gateway: runtime.make_network(f"many-{gateway}", f"10.8.{index}.0/24", gateway=gateway,
                                              main_options={"ipMasq": False})
                for index, gateway in enumerate(PUBLIC_ADDRESSES)}
    for network in networks.values():  # The bridge plugin's creation of a bridge is not safe against itself.
        runtime.run_chain("del", network, runtime.add_container(network))

    def run_container(index):
        gateway = list(networks)[index % 2]
        container = runtime.add_container(networks[gateway])
        flow = container.open_flow()
        assert flow.public_endpoint[0] == PUBLIC_ADDRESSES[gateway]
        if index % 3 == 0:
            return flow
        runtime.run_chain("del", networks[gateway], container)

    with concurrent.futures.ThreadPoolExecutor(12) as executor:
        flows = list(filter(None, executor.map(run_container, range(24))))

    wait_until(lambda: len(runtime.list_vms()) == 8)
    assert all(flow.passes_reply(timeout=10) for flow in flows)


def test_garbage_collection_removes_only_the_networks_invalid_attachments(runtime):
    network, other_network = (runtime.make_network(f"gc{index}", f"10.9.{index}.0/24") for index in range(2))
    valid, leaked, other = map(runtime.add_container, [network, network, other_network])
    valid_flow, leaked_flow, other_flow = (container.open_flow() for container in (valid, leaked, other))
    declare_vm(runtime.cluster, "declared", "10.0.0.7", "no-device-has-this-name", guest_id="cni-declared")
    assert runtime.call_plugin("GC", network) == {} and len(runtime.list_vms()) == 4

    attachments = [{"containerID": valid.id, "ifname": "eth0"}, {"containerID": leaked.id, "ifname": "eth1"}]
    assert runtime.call_plugin("GC", network, **{"cni.dev/valid-attachments": attachments}) == {}

    assert {vm["address"] for vm in runtime.list_vms()} == {valid.address, other.address, "10.0.0.7"}
    assert not leaked_flow.passes_reply()
    assert valid_flow.passes_reply(timeout=10) and other_flow.passes_reply(timeout=10)


def test_credential_in_another_namespace_deletes_no_vm(runtime):
    network = runtime.make_network("copied", "10.10.0.0/24")
    runtime.add_container(network)
    runtime.host_namespace = runtime.resources.enter_context(runtime.cluster.open_namespace("host-1"))

    assert "not in the network namespace of its agent" in runtime.call_plugin("GC", network)["msg"]
    assert runtime.call_plugin("STATUS", network)["code"] == 50
    assert len(runtime.list_vms()) == 1
    runtime.context_path.unlink()  # The background process ends.


def test_check_names_what_is_broken(runtime):
    network = runtime.make_network("check", "10.11.0.0/24")
    container = runtime.add_container(network)

    def assert_check_fails(cause):
        error = runtime.call_plugin("CHECK", network, container, prevResult=container.result)
        assert error["code"] == 101 and cause in error["msg"]

    [vm] = runtime.list_vms()
    runtime.cluster.apply_manifest(vms=[vm | {"address": "10.11.0.99"}])
    assert_check_fails(f"no longer has address={container.address}")
    runtime.cluster.run_cli("delete", "vm", vm["name"])
    assert_check_fails("has no VM")
    host_end = container.result["interfaces"][1]["name"]
    runtime.host_namespace.run_script(
        f"ip link property del dev {host_end} altname $(ip link show {host_end} | grep -o 'blocknat-filter.*')")
    assert_check_fails("lacks this attachment's BPF filter")
    container.namespace.run_script("ip route del 128.0.0.0/1")
    assert_check_fails("route to 128.0.0.0/1 is missing")
    runtime.call_plugin("DEL", network, container)
    assert_check_fails("lacks this attachment's label")


def test_failed_add_and_del_leave_the_container_as_it_was(runtime):
    network = runtime.make_network("undo", "10.12.0.0/24")
    container = runtime.create_container()
    result = json.loads(runtime.run_chain("add", network | {"plugins": network["plugins"][:1]}, container).stdout)
    routes = container.list_routes()

    error = runtime.call_plugin("ADD", network, container, prevResult=result, gateway="missing")
    assert error["code"] == 100 and '"missing"' in error["msg"]
    assert container.list_routes() == routes

    for _ in range(2):
        assert "code" not in runtime.call_plugin("ADD", network, container, prevResult=result)
    nat_routes = container.list_routes()
    second_network = runtime.make_network("second", "10.12.1.0/24", "ptp")
    del second_network["plugins"][0]["ipam"]["routes"]
    assert "second blocknat network" in runtime.run_chain("add", second_network, container, interface="net1",
                                                          check=False).stderr
    runtime.run_chain("del", second_network, container, interface="net1")
    assert container.list_routes() == nat_routes
    container.open_flow()

    assert runtime.call_plugin("DEL", network, container, gatway="typo") == {}
    assert container.list_routes() == routes
    wait_until(lambda: not runtime.list_vms())


def test_interface_whose_peer_is_elsewhere_does_not_take_a_hosts_device(runtime):
    network = runtime.make_network("foreign", "10.13.0.0/24")
    victim, container, middle = (runtime.create_container() for _ in range(3))
    for outer, inner in (runtime.host_namespace, victim), (middle.namespace, container):
        outer.run_script("ip link add same index 9000 type veth peer name eth0 index 9001 "
                         f"netns {inner.namespace.path}")

    error = runtime.call_plugin("ADD", network, container, prevResult={"ips": [{"address": "10.13.0.2/24"}]})

    assert error["code"] == 4 and "is not a veth to the runtime's network namespace" in error["msg"]


def test_container_without_a_default_route_sends_no_private_traffic_to_the_nat(runtime):
    network = runtime.make_network("closed", "10.14.0.0/24")
    del network["plugins"][0]["ipam"]["routes"]
    container = runtime.add_container(network)

    container.open_flow()
    with pytest.raises(OSError, match="No route to host"):
        container.create_socket().connect(("192.168.1.1", 53))
    runtime.run_chain("check", network, container)


def test_source_routing_that_would_bypass_the_nat_is_refused(runtime):
    network = runtime.make_network("sbr", "10.15.0.0/24", other_plugins=[{"type": "sbr"}])

    assert "past the NAT" in runtime.run_chain("add", network, runtime.create_container(), check=False).stderr


@pytest.mark.parametrize("main_plugin, index", [("bridge", 18), ("ptp", 19)])
def test_raw_frames_bypass_the_nat_only_after_del(runtime, main_plugin, index):
    network = runtime.make_network(f"raw-{main_plugin}", f"10.{index}.0.0/24", main_plugin)
    container, destination = runtime.add_container(network), f"198.18.{index}.2"
    receiver = add_public_neighbor(runtime, f"uplink{index}", f"198.18.{index}").create_socket()
    receiver.bind((destination, 9))
    host_interface, *_, interface = container.result["interfaces"]
    header = Ether(src=interface["mac"], dst=host_interface["mac"])
    nat_header = Ether(src=interface["mac"], dst="02:62:" + socket.inet_aton(container.address).hex(":"))
    sender = container.resources.enter_context(
        container.namespace.call(lambda: socket.socket(socket.AF_PACKET, socket.SOCK_RAW)))

    def send_frames(token):
        for prefix in header, header / Dot1Q(vlan=0), header / Dot1Q(vlan=0) / Dot1Q(vlan=0), nat_header:
            sender.sendto(raw(prefix / IP(src=container.address, dst=destination) / UDP(sport=9, dport=9) / token),
                          ("eth0", 0))

    container.open_flow()
    send_frames(b"attached")
    runtime.cluster.run_cli("vm", "suspend", runtime.list_vms()[0]["name"], "--wait")
    send_frames(b"suspended")
    assert runtime.call_plugin("GC", network, **{"cni.dev/valid-attachments": []}) == {}
    send_frames(b"collected")
    assert "code" not in runtime.call_plugin("ADD", network, container, prevResult=container.result, gateway="lab")
    send_frames(b"added again")
    assert runtime.call_plugin("DEL", network, container) == {}
    send_frames(b"deleted")

    assert receiver.recv(100) == b"deleted"


def test_filter_leaves_the_container_on_the_direct_path(own_runtime):
    network = own_runtime.make_network("direct", "10.1.0.0/24", "ptp", main_options={"ipMasq": False})
    own_runtime.add_container(network).open_flow()

    wait_until(lambda: own_runtime.cluster.get_metric("host-0", "blocknat_agent_vm_paths", path="direct") == 1)


def test_public_subnet_keeps_its_route(runtime):
    network = runtime.make_network("public", "198.18.20.0/24")
    container, neighbor = runtime.add_container(network), runtime.add_container(network)

    assert get_source_address(container.create_socket(), neighbor.create_socket(),
                              neighbor.address) == container.address


@mark_known_bug("N486", "a container's replies to a public client take the NAT")
def test_public_client_of_a_host_port_gets_a_reply(runtime):
    port_map = {"type": "portmap", "runtimeConfig": {"portMappings": [
        {"hostPort": 8053, "containerPort": 53, "protocol": "udp"}]}}
    container = runtime.add_container(runtime.make_network("mapped", "10.17.0.0/24", other_plugins=[port_map]))
    server = container.create_socket()
    server.bind(("", 53))
    client = add_public_neighbor(runtime, "uplink-mapped", "198.18.17").create_socket()
    client.sendto(b"request", ("198.18.17.1", 8053))

    server.sendto(b"reply", server.recvfrom(100)[1])

    assert_fixed(receive_token(client, b"reply", timeout=1), "the client has received no reply")


def test_manuals_rule_closes_the_path_through_the_host(own_runtime):
    runtime = own_runtime
    [rule] = re.findall("`(iptables .*)`", (REPOSITORY_DIRECTORY / "docs/cni.md").read_text())
    # The prefix stands in for a kernel without tcx, on which the plugin has no filter.
    container = runtime.add_container(runtime.make_network("closed", "10.1.0.0/24", main_options={"bridge": "cni0"},
                                                           internal_prefixes=["192.0.2.0/24"]))
    outside = add_public_neighbor(runtime, "uplink", "192.0.2")
    sender, receiver = container.create_socket(), outside.create_socket()
    assert get_source_address(sender, receiver, "192.0.2.2") == "192.0.2.1"

    runtime.host_namespace.run_script(rule.replace("eth0", "uplink"))

    sender.sendto(b"denied", receiver.getsockname())
    container.open_flow()
    assert not receive_token(receiver, b"denied", timeout=0.3)


def test_manuals_configuration_connects_a_container(runtime):
    network = json.loads(re.search(r"```json\n(.*?)```", (REPOSITORY_DIRECTORY / "docs/cni.md").read_text(), re.S)[1])
    network["plugins"][0]["ipam"]["dataDir"] = str(runtime.directory)
    network["plugins"][1]["context"] = str(runtime.context_path)
    listener = runtime.cluster.create_socket("internet")
    listener.bind((SERVER_ADDRESS, 0))
    listener.listen()

    runtime.add_container(network).create_socket(socket.SOCK_STREAM).connect(listener.getsockname())

    assert listener.accept()[1][0] == PUBLIC_ADDRESSES["shop"]


def test_calls_during_an_outage_of_the_control_plane_leak_nothing(own_runtime):
    runtime = own_runtime
    network = runtime.make_network("outage", "10.1.0.0/24")
    kept, deleted = runtime.add_container(network), runtime.add_container(network)
    kept_flow, deleted_flow = kept.open_flow(), deleted.open_flow()
    assert runtime.call_plugin("STATUS", network) == {}
    runtime.cluster.run_cli("dev", "pause", "controller-0")
    runtime.cluster.run_cli("dev", "pause", "host-0")

    assert runtime.call_plugin("DEL", network, deleted) == {}
    assert not deleted_flow.passes_reply()
    runtime.cluster.run_cli("dev", "resume", "host-0")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        addition = executor.submit(runtime.call_plugin, "ADD", network, deleted, prevResult=deleted.result,
                                   timeout="1s")
        check = executor.submit(runtime.run_chain, "check", network, kept)
        assert runtime.call_plugin("STATUS", network)["code"] == 50
        assert addition.result()["code"] == 11 and "unreachable" in addition.result()["msg"]
        check.result()

    runtime.cluster.run_cli("dev", "resume", "controller-0")
    wait_until(lambda: [vm["address"] for vm in runtime.list_vms()] == [kept.address], timeout=60)
    wait_until(kept_flow.passes_both)


def test_first_call_after_a_crash_of_the_host_deletes_its_vms(own_runtime):
    runtime = own_runtime
    network = runtime.make_network("crash", "10.1.0.0/24", "ptp")
    lost = runtime.add_container(network)
    runtime.cluster.run_cli("dev", "power-off", "host-0")
    lost.namespace.run_script("ip link delete eth0")
    runtime.cluster.run_cli("dev", "start", "host-0")

    container = runtime.add_container(network)

    container.open_flow()
    wait_until(lambda: [vm["address"] for vm in runtime.list_vms()] == [container.address])

    runtime.cluster.run_cli("dev", "kill", "host-0")
    wait_until(lambda: runtime.call_plugin("STATUS", network).get("code") == 51)
    network["plugins"][-1]["timeout"] = "4s"
    assert "its state is down" in runtime.run_chain("add", network, runtime.create_container(), check=False).stderr
    wait_until(lambda: len(runtime.list_vms()) == 1)
