"""vhost-user guests of blocknat-vhost on a running cluster, through each kind of uplink."""

import os
import pathlib
import shutil
import signal
import socket
import subprocess
import time

import pytest

from attachments import PUBLIC_ADDRESSES, UdpFlow, get_link, receive_token, run_ip_commands
from audit.underlay import Underlay
from dev_cluster import KERNEL_VERSION, wait_until
from flow_counts import CountedFlow
from guests import VethGuest, receives_text
from network_namespace import NetworkNamespace
from tcp_pairs import SERVER_ADDRESS, assert_bulk_transfer_is_intact, assert_connected
from vhost_guests import HOST, VHOST_PROGRAM, VhostRegion, start_process, stop_process

IPXE_KERNEL = pathlib.Path("/boot/ipxe.lkrn")
UPLINKS = ["af-xdp", "dpdk"]

pytestmark = pytest.mark.skipif(KERNEL_VERSION < (6, 1), reason="needs Linux 6.1")
needs_qemu = pytest.mark.skipif(not shutil.which("qemu-system-x86_64") or not IPXE_KERNEL.exists(),
                                reason="needs QEMU and iPXE")


@pytest.fixture(scope="module")
def region(create_module_cluster):
    """Its tests use VMs of their own."""
    with VhostRegion(create_module_cluster(), "af-xdp", thread_count=2) as created:
        yield created


def list_thread_states(process, name_prefix=""):
    texts = [path.read_text() for path in pathlib.Path(f"/proc/{process.pid}/task").glob("*/stat")]
    return [text.rpartition(") ")[2][0] for text in texts if f"({name_prefix}" in text]


def start_qemu(region, directory, namespace, socket_path, *arguments):
    """Returns a connection to its monitor."""
    monitor, qemu_end = socket.socketpair()
    # Under TCG, QEMU 7.2 needs vhostforce and no MSI-X vectors.
    with qemu_end:
        qemu = start_process(
            namespace, "qemu-system-x86_64", "-nodefaults", "-display", "none", "-m", "128", "-accel", "tcg",
            "-object", "memory-backend-memfd,id=memory,size=128M,share=on", "-machine", "memory-backend=memory",
            "-chardev", f"socket,id=nat,path={socket_path},server=on", "-netdev",
            "vhost-user,id=nat,chardev=nat,vhostforce=on", "-device", "virtio-net-pci,netdev=nat,vectors=0,romfile=",
            "-chardev", f"socket,id=monitor,fd={qemu_end.fileno()}", "-mon", "monitor",
            "-kernel", IPXE_KERNEL, "-initrd", directory / "boot.ipxe", *arguments, pass_fds=[qemu_end.fileno()])
    region.resources.callback(stop_process, qemu)
    monitor.settimeout(120)
    return region.resources.enter_context(monitor)


def download_in_qemu(region, directory, interrupt_download):
    """A QEMU guest fetches a script, whose last line shows that all of it has arrived."""
    listener = region.cluster.create_socket("internet")
    listener.bind((SERVER_ADDRESS, 0))
    listener.listen()
    listener.settimeout(120)
    url = f"http://{SERVER_ADDRESS}:{listener.getsockname()[1]}"
    (directory / "boot.ipxe").write_text(
        "#!ipxe\nset net0/ip 10.0.8.5\nset net0/netmask 255.255.255.0\nset net0/gateway 169.254.1.1\nifopen net0\n"
        f":again\nchain {url}/first || goto again\n")
    monitor = start_qemu(region, directory, region.host_namespace, region.declare_vm("qemu", "10.0.8.5"))

    def accept_request(path):
        connection, (address, _) = listener.accept()
        connection.settimeout(120)
        assert address == PUBLIC_ADDRESSES["shop"]
        assert connection.recv(4096).startswith(f"GET {path} ".encode())
        return connection

    page = ("#!ipxe\n" + f"# {'x' * 100}\n" * 4000 + f"imgfetch {url}/second\n").encode()
    with accept_request("/first") as connection:
        connection.sendall(b"HTTP/1.0 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(page), page[:100_000]))
        interrupt_download(monitor)
        connection.sendall(page[100_000:])
    accept_request("/second").close()


@needs_qemu
@pytest.mark.parametrize("uplink", UPLINKS)
def test_qemu_guest_downloads_a_file_through_restarts(create_cluster, tmp_path, uplink):
    with VhostRegion(create_cluster(), uplink) as region:
        def restart_daemons(_):
            stop_process(region.process)
            region.start_daemon()
            region.cluster.run_cli("dev", "kill", HOST)
            region.cluster.run_cli("dev", "start", HOST)

        download_in_qemu(region, tmp_path, restart_daemons)

        assert region.count_packets("inbound") > 100


@needs_qemu
def test_qemu_guest_downloads_a_file_through_a_live_migration(create_cluster, tmp_path):
    with VhostRegion(create_cluster(), "af-xdp", host_count=2) as region:
        def migrate_guest(monitor):
            state_path = region.directory / "state"
            start_qemu(region, tmp_path, *region.prepare_migration("qemu", "host-1"), "-incoming", f"unix:{state_path}")
            wait_until(state_path.exists, timeout=60)
            region.cluster.run_cli("vm", "announce-migration", "qemu", "--host", "host-1", "--wait")
            monitor.sendall(f"migrate unix:{state_path}\ninfo migrate\n".encode())
            assert "completed" in next(line for line in monitor.makefile() if "Migration status" in line)
            region.cluster.run_cli("vm", "migrate", "qemu", "--host", "host-1", "--wait")
            monitor.sendall(b"quit\n")

        download_in_qemu(region, tmp_path, migrate_guest)

        wait_until(lambda: region.cluster.get_metric("host-1", "blocknat_fast_path_packets_total", direction="inbound"))


@pytest.mark.parametrize("uplink", UPLINKS)
def test_flows_take_the_uplink_with_each_egress_and_without_the_agent(create_cluster, uplink):
    with VhostRegion(create_cluster(), uplink, egress="direct") as region:
        cluster = region.cluster
        guest = region.add_guest("web", "10.0.0.5")
        flow, pair = guest.open_udp_flow(), guest.open_tcp_pair()
        assert flow.public_endpoint[0] == PUBLIC_ADDRESSES["shop"]
        for egress in ["direct", "tunnel"]:
            cluster.apply_manifest(settings={"egress": egress})
            region.wait_for_translation(flow, egress)
            initial_counts = {path: region.count_packets(path) for path in [egress, "inbound"]}
            assert_bulk_transfer_is_intact(pair)
            assert all(region.count_packets(path) > count + 100 for path, count in initial_counts.items())
        assert region.count_drops("malformed") == 0
        public_endpoint = flow.public_endpoint

        cluster.run_cli("host", "reload", HOST)
        region.wait_for_translation(flow)
        cluster.run_cli("dev", "kill", HOST)
        region.wait_for_translation(flow)
        pair_without_agent = guest.open_tcp_pair()
        cluster.run_cli("dev", "start", HOST)

        wait_until(flow.passes_reply)
        region.wait_for_translation(flow)
        assert flow.public_endpoint == public_endpoint
        assert_connected(pair)
        assert_connected(pair_without_agent)


@pytest.mark.parametrize("uplink", UPLINKS)
def test_replies_that_waited_for_a_stopped_process_are_discarded(create_cluster, uplink):
    with VhostRegion(create_cluster(), uplink) as region:
        flow = region.add_guest("web", "10.0.0.5").open_udp_flow()

        def has_discarded_replies():
            """A late test finds that the XDP program has returned to the kernel's path."""
            region.wait_for_translation(flow)
            initial_count, token = region.count_drops("stalled"), os.urandom(8)
            region.process.send_signal(signal.SIGSTOP)
            wait_until(lambda: set(list_thread_states(region.process)) == {"T"})
            for _ in range(20):
                flow.server.sendto(token, flow.public_endpoint)
            time.sleep(1)
            region.process.send_signal(signal.SIGCONT)
            is_delivered = receive_token(flow.client, token, 1) is not None
            return not is_delivered and region.count_drops("stalled") >= initial_count + 20

        wait_until(has_discarded_replies, timeout=60)
        region.wait_for_translation(flow)


def test_threads_of_a_revoked_host_send_nothing_directly(create_cluster):
    with VhostRegion(create_cluster(), "af-xdp", egress="direct", host_count=3, reuse_delay="30s") as region:
        cluster = region.cluster
        flow = region.add_guest("web", "10.0.0.5").open_udp_flow()
        region.wait_for_translation(flow, "direct")

        cluster.apply_manifest(settings={"egress": "direct", "host_timeout": "2s"})
        cluster.run_cli("dev", "kill", HOST)
        with Underlay(cluster).drop_kernel_echoes(HOST):
            wait_until(lambda: "quarantined" in cluster.run_cli("get", "leases", "--host", HOST).stdout, timeout=60)

        initial_count = region.count_packets("direct")
        assert not flow.passes_request(timeout=1)
        assert region.count_packets("direct") == initial_count


def test_dpdk_uplink_sleeps_and_wakes_after_its_link_was_down(create_cluster):
    with VhostRegion(create_cluster(), "dpdk") as region:
        flow = region.add_guest("web", "10.0.0.5").open_udp_flow()

        region.start_uplink_relay()

        region.wait_for_translation(flow)
        initial_count, start_time = region.get_metric("wakeups_total"), time.monotonic()
        time.sleep(1)
        # Only the host's control traffic wakes it. Polling takes 10,000 wake-ups a second.
        assert region.get_metric("wakeups_total") - initial_count < 1000 * (time.monotonic() - start_time)


@pytest.mark.parametrize(("uplink", "fast_path"), [(None, "on"), ("af-xdp", "off")])
def test_every_frame_takes_the_tap_without_an_uplink_or_a_fast_path(create_cluster, uplink, fast_path):
    with VhostRegion(create_cluster(), uplink, agent_arguments=[f"--fast-path={fast_path}"]) as region:
        guest = region.add_guest("web", "10.0.0.5")
        guest.open_udp_flow()

        assert_bulk_transfer_is_intact(guest.open_tcp_pair())
        assert region.count_packets("tunnel") == region.count_packets("inbound") == 0


@pytest.mark.parametrize("is_agent_running", [True, False])
def test_next_guest_on_a_socket_gets_no_reply_of_the_previous_one(create_cluster, is_agent_running):
    with VhostRegion(create_cluster(), "af-xdp") as region:
        guest = region.add_guest("web", "10.0.0.5")
        flow = guest.open_udp_flow()
        region.wait_for_translation(flow)

        if not is_agent_running:
            region.cluster.run_cli("dev", "kill", HOST)
        guest.stop_device()
        wait_until(lambda: region.get_metric("guests") == 0)
        guest.start_device()  # Its addresses and its UDP socket are the previous guest's.
        wait_until(lambda: region.get_metric("guests") == 1)
        assert not flow.passes_reply(timeout=1)
        if not is_agent_running:
            region.cluster.run_cli("dev", "start", HOST)
        region.wait_for_translation(guest.open_udp_flow())

        assert not flow.passes_reply(timeout=1)


@pytest.mark.parametrize("uplink", UPLINKS)
def test_flows_survive_a_crash_of_the_process_unless_the_guest_is_replaced_meanwhile(create_cluster, uplink):
    with VhostRegion(create_cluster(), uplink) as region:
        guest = region.add_guest("web", "10.0.0.5")
        flow, pair = guest.open_udp_flow(), guest.open_tcp_pair()
        public_endpoint = flow.public_endpoint

        stop_process(region.process)
        region.start_daemon()

        wait_until(flow.passes_reply, timeout=60)
        region.wait_for_translation(flow)
        assert flow.public_endpoint == public_endpoint
        assert_connected(pair)

        stop_process(region.process)
        guest.stop_device()
        guest.start_device()  # Its addresses and its UDP socket are the previous guest's.
        flow.server.sendto(b"queued", public_endpoint)
        region.start_daemon()

        region.wait_for_translation(guest.open_udp_flow())
        assert receive_token(flow.client, b"queued", timeout=0.1) is None
        assert not flow.passes_reply(timeout=1)


@pytest.mark.parametrize("removal", ["link delete web", "link set web netns {}"])
def test_guest_gets_no_reply_of_another_device_with_the_index_of_its_tap(create_cluster, removal):
    """N362."""
    with (VhostRegion(create_cluster(), "dpdk") as region, NetworkNamespace.create() as other_namespace):
        cluster = region.cluster
        guest = region.add_guest("web", "10.0.0.5")
        region.wait_for_translation(guest.open_udp_flow())
        capture = guest.namespace.call(lambda: socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3)))
        index = get_link(cluster, HOST, "web")["ifindex"]
        cluster.run_cli("delete", "vm", "web", "--yes")

        def count_kernel_requests():
            return cluster.get_metric(HOST, "blocknat_fast_path_packets_total", direction="outbound")

        run_ip_commands(cluster, HOST, removal.format(cluster.get_nodes()["controller-0"]["pid"]))
        cluster.has_fast_path = False  # Flows then do not wait for replies through the kernel's programs.
        other = VethGuest(cluster, other_namespace, "bn-other", "02:00:00:00:00:0b", f"index {index}")
        cluster.apply_manifest(
            vms=[{"name": "other", "gateway": "lab", "host": HOST, "address": "10.0.0.5", "interface": "bn-other"}])
        flow = other.create_flow()
        wait_until(flow.passes_request)
        initial_count = count_kernel_requests()
        wait_until(lambda: flow.passes_request() and count_kernel_requests() > initial_count)
        flow.server.sendto(b"private", flow.public_endpoint)

        assert not receives_text(capture, b"private")
        assert flow.passes_both()


def test_guest_with_another_mac_address_waits_for_a_controller(create_cluster):
    with VhostRegion(create_cluster(), "af-xdp") as region:
        guest = region.add_guest("web", "10.0.0.5")
        flow = guest.open_udp_flow()
        region.wait_for_translation(flow)

        region.cluster.run_cli("dev", "pause", "controller-0")
        guest.stop_device()
        guest.start_device(mac_prefix="06:01")
        wait_until(lambda: region.get_metric("guests") == 1)
        assert not any(flow.passes_request() for _ in range(8))
        region.cluster.run_cli("dev", "resume", "controller-0")

        region.wait_for_translation(guest.open_udp_flow())


def test_flow_log_has_the_flows_of_the_threads_and_the_process_stops(create_cluster, tmp_path):
    log_path = tmp_path / "flows"
    log_path.touch()
    with VhostRegion(create_cluster(), "af-xdp", agent_arguments=[f"--flow-log={log_path}"], flow_log=True) as region:
        guest = region.add_guest("web", "10.0.0.5")
        region.wait_for_translation(guest.open_udp_flow())

        client_port = guest.open_tcp_pair()[0].getsockname()[1]

        wait_until(lambda: f'"private":"10.0.0.5:{client_port}"' in log_path.read_text())
        flow = CountedFlow(UdpFlow(region.cluster, guest.create_socket(socket.SOCK_DGRAM)))
        initial_count = region.count_packets("inbound")
        flow.exchange_datagrams(100)
        flow.assert_logged("web", lambda: [log_path])
        assert region.count_packets("inbound") > initial_count
        region.process.terminate()
        assert region.process.wait(timeout=60) == 0


def test_tenants_with_one_address_get_their_own_replies(region):
    flows = {name: region.add_guest(name, "10.0.1.5", gateway=name).open_udp_flow() for name in PUBLIC_ADDRESSES}

    for name, flow in flows.items():
        region.wait_for_translation(flow)
        assert flow.public_endpoint[0] == PUBLIC_ADDRESSES[name]


def test_guest_without_offloads_exchanges_segments_echoes_and_fragments(region):
    guest = region.add_guest("plain", "10.0.2.5", has_offloads=False)
    flow = guest.open_udp_flow()
    region.wait_for_translation(flow)

    assert_bulk_transfer_is_intact(guest.open_tcp_pair())
    guest.namespace.run_script(f"ping -c1 -w30 {SERVER_ADDRESS}")
    datagram = os.urandom(5000)
    flow.client.settimeout(30)
    flow.server.settimeout(30)
    flow.client.sendto(datagram, flow.server.getsockname())
    while (request := flow.server.recvfrom(9000))[0] != datagram:
        pass
    flow.server.sendto(*request)
    while flow.client.recv(9000) != datagram:
        pass


def assert_reply_without_a_flow_reaches_the_agent(region):
    flow = region.add_guest("stray", "10.0.4.5").open_udp_flow()
    region.wait_for_translation(flow)
    stranger = region.cluster.create_socket("internet", socket.SOCK_DGRAM)

    def count_drops():
        return region.cluster.get_metric(HOST, "blocknat_agent_drops_total", reason="unsolicited")

    def is_returned_to_the_agent():
        initial_counts = region.count_packets("to_host"), count_drops()
        stranger.sendto(b"stray", flow.public_endpoint)
        assert receive_token(flow.client, b"stray", 0.3) is None
        return region.count_packets("to_host") > initial_counts[0] and count_drops() > initial_counts[1]

    wait_until(is_returned_to_the_agent)


def test_reply_without_a_flow_reaches_the_agent(region):
    assert_reply_without_a_flow_reaches_the_agent(region)


def test_reply_without_a_flow_reaches_an_agent_that_shares_the_tunnel_port(create_cluster):
    with VhostRegion(create_cluster(), "af-xdp", agent_arguments=["--socket-port=16081"]) as region:
        assert_reply_without_a_flow_reaches_the_agent(region)


def test_other_traffic_takes_the_tap(region):
    guest = region.add_guest("tenant", "10.0.3.5")
    region.wait_for_translation(guest.open_udp_flow())
    run_ip_commands(region.cluster, HOST, "address add 10.0.3.1/24 dev tenant")
    listener = region.cluster.create_socket(HOST)
    listener.bind(("10.0.3.1", 0))
    listener.listen()

    client = guest.create_socket()
    client.connect(listener.getsockname())

    assert_bulk_transfer_is_intact((client, listener.accept()[0]))


def test_filter_on_the_tap_applies_to_the_guest(region):
    guest = region.add_guest("filtered", "10.0.5.5")
    flow = guest.open_udp_flow()
    region.wait_for_translation(flow)

    region.cluster.run_in(HOST, "nft", "-f", "-", input=f"""table netdev tenant {{ chain guest {{
        type filter hook ingress device filtered priority 0; udp dport {flow.server_port} drop; }}; }}""")

    wait_until(lambda: not flow.passes_request())
    guest.open_udp_flow()
    assert not flow.passes_request()


def test_veth_guest_shares_the_uplink(region):
    region.cluster.apply_manifest(
        vms=[{"name": "veth", "gateway": "shop", "host": HOST, "address": "10.0.6.5", "interface": "veth-guest"}])

    wait_until(lambda: region.cluster.run_in("veth", "ping", "-c1", "-W1", SERVER_ADDRESS, check=False).returncode == 0)


def test_symbolic_link_is_not_followed(region):
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(str(region.directory / "outside"))
        listener.listen()
        listener.setblocking(False)
        (region.socket_directory / "link").symlink_to(region.directory / "outside")

        region.add_guest("unlinked", "10.0.7.5").open_udp_flow()

        with pytest.raises(BlockingIOError):
            listener.accept()


def test_threads_sleep_without_traffic(region):
    region.wait_for_translation(region.add_guest("idle", "10.0.9.5").open_udp_flow())

    def is_idle():
        initial_count = region.get_metric("wakeups_total")
        time.sleep(1)
        return region.get_metric("wakeups_total") - initial_count <= 12  # Each thread has 4 heartbeats a second.

    wait_until(is_idle, timeout=60)
    wait_until(lambda: list_thread_states(region.process, "packets-") == ["S", "S"])


@pytest.mark.parametrize(("argument", "message"), [
    ("--uplink=eth0", "expected af-xdp:INTERFACE or dpdk:INTERFACE:DEVICE"),
    ("--uplink=dpdk:eth0:", "expected af-xdp:INTERFACE or dpdk:INTERFACE:DEVICE"),
    ("--uplink=af-xdp:absent0", "no such Ethernet interface"),
    ("--threads=65", "not in range"),
    ("--cpus=1023", "cannot run on cpu=1023"),
])
def test_invalid_option_is_an_error(region, tmp_path, argument, message):
    result = region.cluster.run_in(HOST, VHOST_PROGRAM, f"--socket-directory={tmp_path}", "--metrics=127.0.0.1:9474",
                                   argument, check=False, stdin=subprocess.DEVNULL)

    assert result.returncode != 0 and message in result.stderr
