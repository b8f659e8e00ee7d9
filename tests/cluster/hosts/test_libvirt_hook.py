"""The libvirt hook, with the real CLI and cluster, a mock of virsh, and network namespaces as guests."""

import contextlib
import fcntl
import select
import shutil
import socket
import time
import uuid

import pytest

from attachments import (FAST_PATH_MODES, LIBVIRT_HOOK, PUBLIC_ADDRESSES, UdpFlow, configure_hook, declare_vm,
                         get_link, run_ip_commands, start_region)
from dev_cluster import wait_until
from network_namespace import NetworkNamespace
from repository import BINARY_DIRECTORY

MAC_ADDRESS = "52:54:00:00:00:0a"
VIRSH_MOCK = """#!/bin/sh
cd "$(dirname "$0")"
echo "$1" >> calls
case "$1" in
  list) ls domains ;;
  domstate) cat "domains/$4/state" ;;
  dumpxml) cat "domains/$3/xml" || exit
    if [ -e stall ]; then mv stall stalled; while [ -e stalled ]; do sleep 0.05; done; fi ;;
  domjobinfo) cat job 2>/dev/null || : ;;
  event) touch events; exec tail --pid=$PPID -n0 -s0.05 -f events ;;
esac
"""


class Guest:
    """A domain with the address 10.0.0.5. All have the same MAC address, as clones of one image can."""

    def __init__(self, namespace, name, gateway, metadata=""):
        self.namespace = namespace
        self.name = name
        self.gateway = gateway
        self.metadata = metadata
        self.uuid = str(uuid.uuid4())
        self.nics = {}

    def format_xml(self):
        interfaces = "".join(f'<interface><mac address="{mac}"/><target dev="{device}"/></interface>'
                             for mac, device in self.nics.items())
        return (f'<domain><name>{self.name}</name><uuid>{self.uuid}</uuid><metadata><nat xmlns="urn:blocknat:libvirt:1"'
                f' gateway="{self.gateway}" address="10.0.0.5" {self.metadata}/></metadata>'
                f"<devices>{interfaces}</devices></domain>")

    def configure_nic(self, device, mac=MAC_ADDRESS):
        self.namespace.run_script(f"ip link set {device} up; ip address add 10.0.0.5/32 dev {device};"
                                  f"ip route replace default via 169.254.1.1 dev {device} onlink")
        self.nics[mac] = device

    def open_flow(self, cluster):
        return UdpFlow(cluster, self.namespace.call(lambda: socket.socket(socket.AF_INET, socket.SOCK_DGRAM)))

    def assert_uses_own_gateway(self, cluster):
        flow = self.open_flow(cluster)
        wait_until(flow.passes_both, description=f"a reply to {self.name}")
        assert flow.public_endpoint[0] == PUBLIC_ADDRESSES[self.gateway]
        return flow


class Hypervisor:
    def __init__(self, cluster, directory, host_name, role):
        self.cluster = cluster
        self.directory = directory
        self.host_name = host_name
        (directory / "domains").mkdir(parents=True)
        (directory / "virsh").write_text(VIRSH_MOCK)
        (directory / "virsh").chmod(0o755)
        self.variables = configure_hook(cluster, directory, host_name, role)

    def run_hook(self, guest, operation):
        self.cluster.run_in(self.host_name, "env", *self.variables, LIBVIRT_HOOK, guest.name, operation, "begin", "-",
                            input=guest.format_xml())

    def set_state(self, guest, state):
        staging = self.directory / guest.uuid
        staging.mkdir(exist_ok=True)
        domain = self.directory / "domains" / guest.uuid
        for name, text in [("state", state), ("xml", guest.format_xml())]:
            (staging / name).write_text(text)
            if domain.exists():
                (staging / name).replace(domain / name)
        if not domain.exists():
            staging.rename(domain)

    def plug_nic(self, guest, device, mac=MAC_ADDRESS):
        run_ip_commands(self.cluster, self.host_name,
                        f"link add {device} up type veth peer name {device} address {mac} netns {guest.namespace.path}")
        guest.configure_nic(device, mac)

    def start_guest(self, guest, device, state="running (booted)"):
        self.plug_nic(guest, device)
        self.set_state(guest, state)
        self.run_hook(guest, "started")

    def destroy_guest(self, guest, nics=None):
        """Runs no hook."""
        shutil.rmtree(self.directory / "domains" / guest.uuid)
        for device in (nics or guest.nics).values():
            run_ip_commands(self.cluster, self.host_name, f"link delete {device}")

    def stop_watcher(self):
        """Returns after the hook's process has ended, as in a crash of the host."""
        (self.directory / "run/owner").write_text("")
        with open(self.directory / "run/lock") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)

    def wait_for_scan(self):
        """Returns once the hook's process has finished a scan that started after this call."""
        def count_scans():
            return (self.directory / "calls").read_text().count("list")

        (self.directory / "calls").write_text("")
        for count in (1, 2):
            run_ip_commands(self.cluster, self.host_name, f"link set lo alias {uuid.uuid4()}")
            wait_until(lambda: count_scans() >= count)


@pytest.fixture
def create_guest():
    with contextlib.ExitStack() as stack:
        yield lambda *arguments: Guest(stack.enter_context(NetworkNamespace.create()), *arguments)


@pytest.fixture
def start_hypervisors(create_cluster, tmp_path):
    def start(fast_path="auto", role="hypervisor"):
        cluster = start_region(create_cluster(), fast_path, host_count=2)
        return cluster, *(Hypervisor(cluster, tmp_path / name, name, role) for name in ("host-0", "host-1"))

    return start


def get_hosts(cluster):
    return {vm["name"]: vm["host"] for vm in cluster.get_json("get", "vms")["vms"]}


@pytest.mark.parametrize("fast_path", FAST_PATH_MODES)
def test_guests_keep_their_gateways_when_a_crash_swaps_their_devices(start_hypervisors, create_guest, fast_path):
    cluster, hypervisor, _ = start_hypervisors(fast_path)
    shop, lab, ended = create_guest("web", "shop"), create_guest("db", "lab"), create_guest("ended", "lab")
    for index, guest in enumerate([shop, lab, ended]):
        hypervisor.start_guest(guest, f"vnet{index}")
        guest.assert_uses_own_gateway(cluster)

    cluster.run_cli("dev", "power-off", "host-0")
    hypervisor.stop_watcher()
    for guest in shop, lab, ended:
        hypervisor.destroy_guest(guest)
    cluster.run_cli("dev", "start", "host-0")
    (hypervisor.directory / "blocknat").write_text("#!/bin/sh\nexit 1\n")  # The hook reaches no controller.
    (hypervisor.directory / "blocknat").chmod(0o755)
    for index, guest in enumerate([lab, shop]):
        hypervisor.start_guest(guest, f"vnet{index}")
        guest.assert_uses_own_gateway(cluster)

    (hypervisor.directory / "blocknat").unlink()
    wait_until(lambda: get_hosts(cluster) == {"web": "host-0", "db": "host-0"})


@pytest.mark.parametrize("role", ["hypervisor", "orchestrator"])
def test_domains_with_one_name_on_two_hosts_are_both_declared(start_hypervisors, create_guest, role):
    cluster, *hypervisors = start_hypervisors(role=role)
    guests = [create_guest("web", gateway) for gateway in PUBLIC_ADDRESSES]
    flows = []
    for hypervisor, guest in zip(hypervisors, guests):
        hypervisor.start_guest(guest, "vnet0")
        flows.append(guest.assert_uses_own_gateway(cluster))
    assert get_hosts(cluster) == {"web": "host-0", "web.host-1": "host-1"}

    hypervisors[1].destroy_guest(guests[1])
    hypervisors[1].run_hook(guests[1], "release")

    wait_until(lambda: get_hosts(cluster) == {"web": "host-0"})
    wait_until(flows[0].passes_reply)


@pytest.mark.parametrize("role", ["hypervisor", "orchestrator"])
def test_declaration_follows_guest_through_migration_and_shutdown(start_hypervisors, create_guest, role):
    cluster, source, destination = start_hypervisors(role=role)
    guest = create_guest("web", "shop")
    source.start_guest(guest, "vnet0")
    guest.assert_uses_own_gateway(cluster)
    source_nics = dict(guest.nics)

    destination.start_guest(guest, "vnet7", "paused (migrating)")
    destination.wait_for_scan()
    assert get_hosts(cluster) == {"web": "host-0"}
    source.destroy_guest(guest, source_nics)
    source.run_hook(guest, "release")
    destination.set_state(guest, "running (migrated)")
    guest.assert_uses_own_gateway(cluster)
    # After an announcement, the guest is served before it is declared.
    wait_until(lambda: get_hosts(cluster) == {"web": "host-1"})

    destination.destroy_guest(guest)
    destination.run_hook(guest, "release")
    wait_until(lambda: get_hosts(cluster) == {})


@pytest.mark.parametrize("outcome", ["completed", "completed-during-scan", "aborted"])
def test_hooks_keep_the_flows_through_a_live_migration(start_hypervisors, create_guest, outcome):
    def get_status():
        return cluster.get_json("get", "vms", "web")["status"]

    def is_allowed_after_event():
        with open(source.directory / "events", "a") as events:
            events.write("event 'migration-iteration' for domain 'web': iteration: '1'\n")
        return get_status()["allows_migration"]

    is_completed, is_scan_stalled = outcome != "aborted", outcome == "completed-during-scan"
    cluster, source, destination = start_hypervisors(role="orchestrator" if is_scan_stalled else "hypervisor")
    guest = create_guest("web", "shop")
    source.start_guest(guest, "vnet0")
    flow = guest.assert_uses_own_gateway(cluster)
    source_nics = dict(guest.nics)

    (source.directory / "job").write_text("Operation: Outgoing migration")
    wait_until(is_allowed_after_event)
    # The guest does not run on the destination yet, so its NIC there is down.
    run_ip_commands(cluster, "host-1", f"link add vnet7 up type veth peer name vnet7 address {MAC_ADDRESS} "
                                       f"netns {guest.namespace.path}")
    guest.nics[MAC_ADDRESS] = "vnet7"
    destination.set_state(guest, "paused (migrating)")
    destination.run_hook(guest, "started")
    wait_until(lambda: [move["phase"] for move in get_status()["moves"]] == ["announced"])
    if is_scan_stalled:
        (source.directory / "stall").touch()
        wait_until((source.directory / "stalled").exists)
    if is_completed:
        source.destroy_guest(guest, source_nics)
        source.run_hook(guest, "release")
        guest.configure_nic("vnet7")
        destination.set_state(guest, "running (migrated)")
    else:
        destination.destroy_guest(guest)
        (source.directory / "job").unlink()
    if is_scan_stalled:
        wait_until(lambda: get_hosts(cluster) == {"web": "host-1"})
        attachment_id = get_status()["attachment_id"]
        (source.directory / "stalled").unlink()
        time.sleep(1.5)  # The source finishes the scan in which its guest was still running.
        assert get_status()["attachment_id"] == attachment_id

    wait_until(lambda: not (status := get_status())["moves"] and not status["allows_migration"])
    assert get_hosts(cluster) == {"web": "host-1" if is_completed else "host-0"}
    wait_until(flow.passes_reply)


@pytest.mark.parametrize("role", ["hypervisor", "orchestrator"])
def test_vm_with_a_hosts_name_keeps_its_flows_through_two_migrations(start_hypervisors, create_guest, role):
    def get_status():
        return cluster.get_json("get", "vms", "web.host-0")["status"]

    def is_allowed_after_event():
        with open(source.directory / "events", "a") as events:
            events.write("event 'migration-iteration' for domain 'web': iteration: '1'\n")
        return get_status()["allows_migration"]

    cluster, source, destination = start_hypervisors(role=role)
    declare_vm(cluster, "web", "10.0.0.9", "port7")
    guest = create_guest("web", "shop")
    source.start_guest(guest, "vnet0")
    flow = guest.assert_uses_own_gateway(cluster)

    for device in "vnet1", "vnet2":
        source_nics = dict(guest.nics)
        (source.directory / "job").write_text("Operation: Outgoing migration")
        wait_until(is_allowed_after_event)
        run_ip_commands(cluster, destination.host_name, f"link add {device} up type veth peer name {device} "
                                                        f"address {MAC_ADDRESS} netns {guest.namespace.path}")
        guest.nics[MAC_ADDRESS] = device
        destination.set_state(guest, "paused (migrating)")
        destination.run_hook(guest, "started")
        wait_until(lambda: [move["phase"] for move in get_status()["moves"]] == ["announced"])
        source.destroy_guest(guest, source_nics)
        (source.directory / "job").unlink()
        source.run_hook(guest, "release")
        guest.configure_nic(device)
        destination.set_state(guest, "running (migrated)")

        wait_until(lambda: not (status := get_status())["moves"] and not status["allows_migration"])
        assert get_hosts(cluster) == {"web": "host-0", "web.host-0": destination.host_name}
        wait_until(flow.passes_reply)
        source, destination = destination, source


def test_bridge_floods_no_packet_of_a_migrated_guest_before_its_declaration(start_hypervisors, create_guest):
    cluster, hypervisor, _ = start_hypervisors()
    guest, neighbor = create_guest("web", "shop"), create_guest("db", "lab")
    hypervisor.plug_nic(guest, "vnet0")
    hypervisor.plug_nic(neighbor, "vnet1", "52:54:00:00:00:0b")
    run_ip_commands(cluster, "host-0", "link add br0 up type bridge", "link set vnet0 master br0",
                    "link set vnet1 master br0")
    capture = neighbor.namespace.call(lambda: socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x0800)))
    guest.namespace.run_script("ip neigh replace 169.254.1.1 lladdr 02:62:0a:00:00:05 dev vnet0")
    flow = guest.open_flow(cluster)

    def is_flooded(text):
        flow.client.sendto(text, flow.server.getsockname())
        while select.select([capture], [], [], 0.3)[0]:
            if text in capture.recv(2000):
                return True
        return False

    wait_until(lambda: is_flooded(b"before the hook"))
    hypervisor.set_state(guest, "paused (migrating)")

    hypervisor.run_hook(guest, "started")

    assert not is_flooded(b"after the hook")


def test_source_does_not_declare_a_guest_whose_post_copy_migration_has_failed(start_hypervisors, create_guest):
    cluster, source, _ = start_hypervisors()
    guest = create_guest("web", "shop")
    source.start_guest(guest, "vnet0")
    guest.assert_uses_own_gateway(cluster)
    source.set_state(guest, "paused (post-copy)")
    source.wait_for_scan()
    wait_until(lambda: get_hosts(cluster) == {})

    source.set_state(guest, "paused (post-copy failed)")
    source.wait_for_scan()

    assert get_hosts(cluster) == {}


def test_hook_removes_a_prefix_that_someone_else_has_added(start_hypervisors, create_guest):
    cluster, hypervisor, _ = start_hypervisors()
    guest = create_guest("web", "shop")
    hypervisor.start_guest(guest, "vnet0")
    guest.assert_uses_own_gateway(cluster)

    def get_vm():
        return next(vm for vm in cluster.get_json("get", "vms")["vms"] if vm["name"] == "web")

    cluster.apply_manifest(vms=[{**get_vm(), "additional_prefixes": ["10.9.0.0/16"]}])
    hypervisor.start_guest(create_guest("other", "lab"), "vnet1")  # The hook verifies every declaration.

    wait_until(lambda: not get_vm().get("additional_prefixes"))


def test_hook_restores_an_interface_that_someone_else_has_changed(start_hypervisors, create_guest):
    cluster, hypervisor, _ = start_hypervisors()
    guest = create_guest("web", "shop")
    hypervisor.start_guest(guest, "vnet0")
    guest.assert_uses_own_gateway(cluster)
    for _ in range(2):  # The scan after the one that declares a VM lists it.
        hypervisor.wait_for_scan()
    [vm] = cluster.get_json("get", "vms")["vms"]

    cluster.apply_manifest(vms=[{**vm, "interface": "port7"}])
    hypervisor.start_guest(create_guest("other", "lab"), "vnet1")  # The hook verifies every declaration.

    def list_owners():
        return [(other["name"], other["uid"]) for other in cluster.get_json("get", "vms")["vms"]
                if other["interface"] == vm["interface"]]

    assert wait_until(list_owners) == [("web", vm["uid"])]
    guest.assert_uses_own_gateway(cluster)


def test_hook_takes_no_stale_list_as_a_verification(start_hypervisors, create_guest):
    cluster, hypervisor, _ = start_hypervisors()
    guest = create_guest("web", "shop")
    hypervisor.start_guest(guest, "vnet0")
    guest.assert_uses_own_gateway(cluster)
    hypervisor.stop_watcher()
    stale_list = cluster.run_cli("-o", "json", "get", "vms").stdout
    cluster.run_cli("delete", "--yes", "vms", "web")
    cli_mock = hypervisor.directory / "blocknat"
    cli_mock.write_text(f"#!/bin/sh\necho 'warning: this controller has no leader' >&2\necho '{stale_list}'\n")
    cli_mock.chmod(0o755)
    hypervisor.run_hook(guest, "reconnect")
    hypervisor.wait_for_scan()

    cli_mock.unlink()

    wait_until(lambda: get_hosts(cluster), timeout=40)


def test_invalid_metadata_keeps_the_vm_of_a_running_guest(start_hypervisors, create_guest):
    cluster, hypervisor, _ = start_hypervisors()
    guest = create_guest("web", "shop")
    hypervisor.start_guest(guest, "vnet0")
    flow = guest.assert_uses_own_gateway(cluster)
    uid = cluster.get_json("get", "vm", "web")["uid"]

    for guest.metadata in ['nexthop="10.0.0.1"', 'mac="52:54:00:00:00:a0"']:
        hypervisor.set_state(guest, "running (booted)")
        hypervisor.wait_for_scan()
        assert [vm["uid"] for vm in cluster.get_json("get", "vms")["vms"]] == [uid], guest.metadata
        wait_until(flow.passes_both)

    hypervisor.destroy_guest(guest)
    wait_until(lambda: not get_hosts(cluster))


def test_hot_plugged_nic_is_declared_in_spite_of_invalid_guests(start_hypervisors, create_guest):
    cluster, hypervisor, _ = start_hypervisors()
    hypervisor.start_guest(create_guest("bad-gateway", "missing"), "vnet0")
    hypervisor.start_guest(create_guest("bad-metadata", "shop", 'color="red"'), "vnet1")
    guest = create_guest("web", "shop", 'mac="52:54:00:00:00:0B"')
    hypervisor.start_guest(guest, "vnet2")
    hypervisor.wait_for_scan()
    assert get_hosts(cluster) == {}

    hypervisor.plug_nic(guest, "vnet3", "52:54:00:00:00:0b")
    hypervisor.set_state(guest, "running (booted)")
    guest.assert_uses_own_gateway(cluster)

    run_ip_commands(cluster, "host-0", f"link delete {guest.nics.pop('52:54:00:00:00:0b')}")
    hypervisor.set_state(guest, "running (booted)")
    wait_until(lambda: get_hosts(cluster) == {})


def test_hook_adds_a_guest_id_once_the_region_accepts_it_and_keeps_the_flows(start_hypervisors, create_guest):
    cluster, hypervisor, _ = start_hypervisors()
    cli_mock = hypervisor.directory / "blocknat"
    cli_mock.write_text(f"""#!/bin/sh
        input=$(cat)
        case "$input" in *guest_id*) echo "error: guest_id needs the feature guest_ids" >&2; exit 1;; esac
        echo "$input" | {BINARY_DIRECTORY}/blocknat "$@" """)
    cli_mock.chmod(0o755)
    guest = create_guest("web", "shop")
    hypervisor.start_guest(guest, "vnet0")
    flow = guest.assert_uses_own_gateway(cluster)
    assert "guest_id" not in cluster.get_json("get", "vm", "web")

    hypervisor.stop_watcher()
    cli_mock.unlink()
    hypervisor.run_hook(guest, "reconnect")

    vm = wait_until(lambda: "guest_id" in (vm := cluster.get_json("get", "vm", "web")) and vm)
    declare_vm(cluster, "later", "10.0.0.7", "port7")  # This waits for a pass.
    assert f"blocknat-guest.{vm['guest_id']}" in get_link(cluster, "host-0", "vnet0")["altnames"]
    wait_until(flow.passes_reply)


def test_vm_with_a_reused_name_gives_no_domain_its_gateway(start_hypervisors, create_guest):
    cluster, hypervisor, _ = start_hypervisors()
    shop, lab = create_guest("web", "shop"), create_guest("db", "lab")
    hypervisor.plug_nic(shop, "vnet0")
    declare_vm(cluster, "web", "10.0.0.5", "vnet0")
    shop.assert_uses_own_gateway(cluster)

    shop.namespace.run_script(f"ip link set vnet0 netns {lab.namespace.path}")
    lab.configure_nic("vnet0")
    hypervisor.set_state(lab, "running (booted)")
    hypervisor.run_hook(lab, "started")

    # The device and the MAC address are unchanged, so only the hook's label tells the guests apart.
    wait_until(lambda: "declares under another name" in cluster.run_cli("diagnose", "vm", "web", check=False).stdout,
               description="the detachment of vm web")
    lab.assert_uses_own_gateway(cluster)


def test_restart_of_a_guest_does_not_lift_its_suspension(start_hypervisors, create_guest):
    cluster, hypervisor, _ = start_hypervisors()
    guest = create_guest("web", "shop")
    hypervisor.start_guest(guest, "vnet0")
    guest.assert_uses_own_gateway(cluster)
    cluster.run_cli("vm", "suspend", "web", "--yes", "--wait")

    hypervisor.destroy_guest(guest)
    hypervisor.run_hook(guest, "release")
    hypervisor.wait_for_scan()
    hypervisor.start_guest(guest, "vnet1")
    hypervisor.wait_for_scan()

    assert not guest.open_flow(cluster).passes_request()
    cluster.run_cli("vm", "resume", "web")
    guest.assert_uses_own_gateway(cluster)


@pytest.mark.parametrize("role", ["hypervisor", "orchestrator"])
@pytest.mark.parametrize("host_index, mac", [(1, MAC_ADDRESS), (0, "52:54:00:00:00:0b")])
def test_suspension_survives_another_host_or_mac_address(start_hypervisors, create_guest, role, host_index, mac):
    cluster, *hypervisors = start_hypervisors(role=role)
    guest = create_guest("web", "shop")
    hypervisors[0].start_guest(guest, "vnet0")
    guest.assert_uses_own_gateway(cluster)
    cluster.run_cli("vm", "suspend", "web", "--yes", "--wait")

    hypervisors[0].destroy_guest(guest)
    hypervisors[0].run_hook(guest, "release")
    guest.nics.clear()
    destination = hypervisors[host_index]
    destination.plug_nic(guest, "vnet1", mac)
    destination.set_state(guest, "running (booted)")
    destination.run_hook(guest, "started")
    destination.wait_for_scan()

    assert [vm["status"].get("suspended") for vm in cluster.get_json("get", "vms")["vms"]] == [True]
    assert not guest.open_flow(cluster).passes_request()
    cluster.run_cli("vm", "resume", "web")
    destination.wait_for_scan()
    guest.assert_uses_own_gateway(cluster)


def test_hook_renews_its_certificate_and_never_fails_a_guest(start_hypervisors, create_guest):
    cluster, hypervisor, _ = start_hypervisors()
    cluster.run_in("host-0", "env", *hypervisor.variables, LIBVIRT_HOOK, "-", "start", "-", "start")
    wait_until((hypervisor.directory / "run/renewal").exists, description="a successful `certificate renew --if-due`")

    (hypervisor.directory / "hook.conf").write_text("not a configuration")
    for operation in "started", "reconnect", "release":
        cluster.run_in("host-0", "env", *hypervisor.variables, LIBVIRT_HOOK, "web", operation, input="<not XML")


@pytest.mark.parametrize("gateway, interface", [("lab", "web0"), ("lab", "vnet9"), ("shop", "web0")])
def test_domain_leaves_a_declared_vm_with_its_name_alone(start_hypervisors, create_guest, gateway, interface):
    cluster, hypervisor, _ = start_hypervisors()
    declare_vm(cluster, "web", "10.0.0.5", interface, gateway=gateway)
    flow = UdpFlow.open(cluster, "web")
    guest = create_guest("web", "shop")

    hypervisor.start_guest(guest, "vnet0")
    guest.assert_uses_own_gateway(cluster)
    assert get_hosts(cluster).keys() == {"web", "web.host-0"}

    hypervisor.destroy_guest(guest)
    hypervisor.run_hook(guest, "release")
    hypervisor.wait_for_scan()
    assert get_hosts(cluster).keys() == {"web"}
    wait_until(flow.passes_reply)


def test_domains_whose_names_no_vm_can_have_are_declared(start_hypervisors, create_guest):
    cluster, hypervisor, _ = start_hypervisors()
    for index, name in enumerate(["acme web", "acme:web", "\u7f51\u7ad9", "x" * 70]):
        guest = create_guest(name, "shop")
        hypervisor.start_guest(guest, f"vnet{index}")
        guest.assert_uses_own_gateway(cluster)

    assert get_hosts(cluster).keys() == {"acme-web", "acme-web.host-0", "guest", "x" * 63}


def test_guest_that_cannot_be_declared_does_not_stop_the_renewal(start_hypervisors, create_guest):
    _, hypervisor, _ = start_hypervisors()

    hypervisor.start_guest(create_guest("web", "missing"), "vnet0")

    wait_until((hypervisor.directory / "run/renewal").exists, description="a successful `certificate renew --if-due`")
