"""A dev cluster whose two hosts are OVN chassis, with Debian's OVN and the user-space datapath.

OVN's tunnels have a link of their own. host-0 is the gateway chassis, with a provider network to the cluster's router.
Routers, ports and security groups are created as Neutron does.
"""

import contextlib
import itertools
import json
import os
import shlex
import signal
import socket
import subprocess
import uuid

from dev_cluster import wait_until
from network_namespace import NetworkNamespace
from repository import BINARY_DIRECTORY, REPOSITORY_DIRECTORY

CONNECTOR = REPOSITORY_DIRECTORY / "deploy/connectors/blocknat-ovn"
HOSTS = ("host-0", "host-1")
PUBLIC_ADDRESSES = {"shop": "203.0.113.1", "lab": "203.0.113.2"}
PROVIDER_PREFIX = "198.18.0."
GUEST_MTU = 1442


class OvnRegion(contextlib.ExitStack):
    def __init__(self, cluster):
        super().__init__()
        self.cluster = cluster
        self.directory = cluster.directory / "ovn"
        self.processes = {}
        self.commands = {}
        self.numbers = itertools.count(2)
        self.provider_numbers = itertools.count(2)
        self.environment = {
            **cluster.environment, "PATH": f"{BINARY_DIRECTORY}:{os.environ['PATH']}:/usr/sbin",
            "OVN_NB_DB": f"unix:{self.directory}/nb.sock", "OVN_SB_DB": f"unix:{self.directory}/sb.sock",
            "OVN_RUNDIR": str(self.directory), "OVS_RUNDIR": str(self.directory)}

    def start(self, *cluster_arguments, public_addresses=None):
        self.directory.mkdir(parents=True)
        region_path = self.directory / "region.json"
        region_path.write_text(json.dumps({"gateways": [
            {"name": name, "addresses": [address]}
            for name, address in (public_addresses or PUBLIC_ADDRESSES).items()]}))
        (self.cluster.directory / "conf.db").touch()  # The agents then find that their hosts are chassis.
        self.cluster.start("--controllers=1", "--borders=1", "--hosts=2", "-f", region_path,
                           f"--agent-argument=--vm-mtu={GUEST_MTU}", *cluster_arguments)
        self.namespaces = {name: self.enter_context(self.cluster.open_namespace(name)) for name in (*HOSTS, "router")}
        self.callback(lambda: [self.kill_process(name) for name in list(self.processes)])
        for name in "nb", "sb":
            self.start_database(name, self.directory, f"/usr/share/ovn/ovn-{name}.ovsschema")
        self.start_process("northd", None, "ovn-northd")
        self.run_script("host-0", f"ip link add overlay mtu 1600 type veth peer name overlay mtu 1600 "
                                  f"netns {self.namespaces['host-1'].path}")
        for index, host in enumerate(HOSTS):
            self.start_chassis(host, f"172.31.0.{index + 1}")
        self.connect_provider_network()
        self.start_process("central", None, CONNECTOR, "central")
        return self

    def get_environment(self, host):
        directory = self.directory / host if host in HOSTS else self.directory
        return {**self.environment, "OVS_RUNDIR": str(directory), "OVN_RUNDIR": str(directory),
                "OVS_SYSCONFDIR": str(directory), "OVS_DB": f"unix:{directory}/db.sock"}

    def build_command(self, host, command):
        return [*(["nsenter", f"--net={self.namespaces[host].path}"] if host else []), *map(str, command)]

    def start_process(self, name, host, *command):
        self.commands[name] = host, *command
        with open(self.cluster.log_directory / f"ovn-{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", *self.build_command(host, command)], stdout=log, stderr=log,
                env=self.get_environment(host))

    def kill_process(self, name):
        process = self.processes.pop(name)
        process.kill()
        process.wait()

    @contextlib.contextmanager
    def interrupt_processes(self, fault, *names):
        """The processes are `dead` or `paused` during the block."""
        for name in names:
            self.kill_process(name) if fault == "dead" else self.processes[name].send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            for name in names:
                if fault == "dead":
                    self.start_process(name, *self.commands[name])
                else:
                    self.processes[name].send_signal(signal.SIGCONT)

    def read_log(self, name):
        return (self.cluster.log_directory / f"ovn-{name}.log").read_text()

    def run_program(self, host, *command, check=True):
        result = subprocess.run(self.build_command(host, command), env=self.get_environment(host), text=True,
                                capture_output=True, timeout=300)
        assert not check or result.returncode == 0, f"{command}: {result.stdout}{result.stderr}"
        return result

    def run_script(self, host, script):
        return self.run_program(host, "sh", "-ec", script).stdout

    def run_nbctl(self, commands):
        """Runs the lines of `commands` as one transaction."""
        words = [word for line in commands.strip().splitlines() for word in ("--", *shlex.split(line))]
        return self.run_program(None, "ovn-nbctl", *words).stdout.strip()

    def wait_for_chassis(self):
        """Returns when both chassis have installed the flows of the northbound database."""
        self.run_program(None, "ovn-nbctl", "--wait=hv", "sync")

    def run_connector(self, *arguments, check=True):
        return self.run_program(None, CONNECTOR, *arguments, check=check)

    def start_database(self, name, directory, schema_path, process_name=None):
        self.run_program(None, "ovsdb-tool", "create", directory / f"{name}.db", schema_path)
        self.start_process(process_name or name, None, "ovsdb-server", f"--remote=punix:{directory}/{name}.sock",
                           directory / f"{name}.db")
        self.wait_for_database(name, directory)

    def wait_for_database(self, name, directory=None):
        wait_until(lambda: self.run_program(None, "ovsdb-client", "list-dbs", f"unix:{directory or self.directory}/"
                                            f"{name}.sock", check=False).returncode == 0)

    def start_chassis(self, host, address):
        directory = self.directory / host
        directory.mkdir()
        self.start_database("db", directory, "/usr/share/openvswitch/vswitch.ovsschema", f"ovsdb-{host}")
        self.run_script(host, "ovs-vsctl --no-wait init -- set Open_vSwitch . other_config:n-handler-threads=1 "
                              "other_config:n-revalidator-threads=1")
        self.start_process(f"vswitchd-{host}", host, "ovs-vswitchd", "--pidfile")
        self.run_script(host, f"""
            ovs-vsctl add-br br-phy -- set Bridge br-phy datapath_type=netdev -- add-port br-phy overlay
            ip link set overlay arp off up; ip link set br-phy up; ip address add {address}/24 dev br-phy
            ovs-vsctl set Open_vSwitch . external_ids:system-id=chassis-{host} external_ids:hostname={host}.example \
              external_ids:ovn-remote=$OVN_SB_DB external_ids:ovn-encap-type=geneve \
              external_ids:ovn-encap-ip={address} external_ids:ovn-bridge-datapath-type=netdev""")
        self.start_process(f"controller-{host}", host, "ovn-controller")
        self.run_script(host, "ovs-vsctl --timeout=60 wait-until Bridge br-int")
        self.start_process(f"chassis-{host}", host, CONNECTOR, "chassis")

    def connect_provider_network(self):
        self.run_script("host-0", f"""
            ip link add provider up arp off type veth peer name provider netns {self.namespaces['router'].path}
            ovs-vsctl add-br br-ex -- set Bridge br-ex datapath_type=netdev -- add-port br-ex provider \
              -- set Open_vSwitch . external_ids:ovn-bridge-mappings=physnet:br-ex""")
        self.run_script("router", f"ethtool -K provider tx off; ip link set provider up;"
                                  f"ip address add {PROVIDER_PREFIX}1/24 dev provider")
        self.run_nbctl("""ls-add provider
            lsp-add provider provider-localnet
            lsp-set-type provider-localnet localnet
            lsp-set-addresses provider-localnet unknown
            lsp-set-options provider-localnet network_name=physnet""")

    def allocate_mac_address(self):
        return f"fa:16:3e:{next(self.numbers).to_bytes(3, 'big').hex(':')}"

    def allocate_provider_address(self):
        return f"{PROVIDER_PREFIX}{next(self.provider_numbers)}"

    def list_vms(self):
        return {vm["name"]: vm for vm in self.cluster.get_json("get", "vms")["vms"]}


class Router:
    """Has the subnets 10.0.0.0/24 and 10.0.1.0/24, and unless `has_uplink` is false, OVN's SNAT to `snat_address`."""

    def __init__(self, region, gateway=None, has_uplink=True):
        self.region = region
        self.id = str(uuid.uuid4())
        self.name = f"neutron-{self.id}"
        self.snat_address = region.allocate_provider_address()
        region.run_nbctl(f"lr-add {self.name}")
        for index in 0, 1:
            self.add_subnet(index)
        if has_uplink:
            region.run_nbctl(f"""{self.format_link('provider', f'{self.snat_address}/24')}
                lrp-set-gateway-chassis lrp-provider-{self.id} chassis-host-0
                lr-route-add {self.name} 0.0.0.0/0 {PROVIDER_PREFIX}1
                lr-nat-add {self.name} snat {self.snat_address} 10.0.0.0/8""")
        if gateway:
            region.run_connector("set-gateway", self.id, gateway)

    def get_switch(self, subnet_index=0):
        return f"net{subnet_index}-{self.id}"

    def add_subnet(self, index, prefix=None):
        switch = self.get_switch(index)
        self.region.run_nbctl(f"ls-add {switch}\n{self.format_link(switch, prefix or f'10.0.{index}.1/24')}")

    def format_link(self, switch, network):
        name = f"{switch.partition('-')[0]}-{self.id}"
        return f"""lrp-add {self.name} lrp-{name} {self.region.allocate_mac_address()} {network}
            lsp-add {switch} peer-{name}
            lsp-set-type peer-{name} router
            lsp-set-addresses peer-{name} router
            lsp-set-options peer-{name} router-port=lrp-{name} nat-addresses=router"""


class Guest:
    """A network namespace on a logical port with port security. It answers on one chassis at a time."""

    def __init__(self, router, address, host="host-0", mac_address=None, name=None, port_type=""):
        self.region = router.region
        self.address = address
        self.name = name or str(uuid.uuid4())
        self.vm_name = f"ovn-{self.name}"
        self.mac_address = mac_address or self.region.allocate_mac_address()
        self.switch = router.get_switch(address.split(".")[2])
        self.device = f"tap{next(self.region.numbers)}"
        self.namespace = self.region.enter_context(NetworkNamespace.create())
        self.host = host
        self.region.run_nbctl(f"""lsp-add {self.switch} {self.name}
            lsp-set-type {self.name} '{port_type}'
            lsp-set-addresses {self.name} '{self.mac_address} {address}'
            lsp-set-port-security {self.name} '{self.mac_address} {address}'
            lsp-set-options {self.name} requested-chassis=chassis-{host}""")
        self.namespace.run_script(f"""sysctl -qw net.ipv6.conf.default.disable_ipv6=1
            ip link add eth0 address {self.mac_address} mtu {GUEST_MTU} up type veth peer name uplink
            ip link add switch up type bridge; ip link set uplink master switch up; ethtool -K eth0 tx off >/dev/null
            ip address add {address}/24 dev eth0; ip route add default via {address.rpartition('.')[0]}.1
            sysctl -qw net.ipv4.conf.all.arp_ignore=1""")
        self.plug_interface(host)
        self.select_host(host)

    def plug_interface(self, host):
        self.region.run_script(host, f"""
            ip link add {self.device} mtu {GUEST_MTU} arp off up type veth peer name {host} netns {self.namespace.path}
            ovs-vsctl add-port br-int {self.device} -- set Interface {self.device} external_ids:iface-id={self.name}""")
        self.namespace.run_script(f"ip link set {host} up")

    def unplug_interface(self, host):
        self.region.run_script(host, f"ip link delete {self.device}; ovs-vsctl del-port {self.device}")

    def select_host(self, host):
        """Switches the guest's frames to its interface on `host`, as the switchover of a live migration does."""
        self.namespace.run_script(
            f"printf 'link set {self.host} nomaster\\nlink set {host} master switch\\n' | ip -batch -")
        self.host = host

    def prepare_migration(self, host):
        self.region.run_nbctl(f"lsp-set-options {self.name} requested-chassis=chassis-{self.host},chassis-{host} "
                              f"activation-strategy=rarp")
        self.plug_interface(host)
        self.region.run_script(host, f"ovs-vsctl --timeout=60 wait-until Interface {self.device} 'ofport>0'")

    def send_rarp(self):
        """QEMU announces a migrated guest with this frame."""
        mac_address = bytes.fromhex(self.mac_address.replace(":", ""))
        with self.create_socket(socket.SOCK_RAW, socket.AF_PACKET) as sender:
            sender.sendto((b"\xff" * 6 + mac_address + bytes.fromhex("8035 0001 0800 0604 0003")
                           + 2 * (mac_address + bytes(4))).ljust(60, b"\0"), ("eth0", 0))

    def bind_port(self, host):
        self.region.run_nbctl(f"lsp-set-options {self.name} requested-chassis=chassis-{host}")

    def delete(self):
        self.unplug_interface(self.host)
        self.region.run_nbctl(f"lsp-del {self.name}")

    def create_socket(self, socket_type=socket.SOCK_DGRAM, family=socket.AF_INET, protocol=0):
        return self.region.enter_context(self.namespace.call(lambda: socket.socket(family, socket_type, protocol)))

    def run_program(self, *command):
        return subprocess.run(["nsenter", f"--net={self.namespace.path}", *command], capture_output=True, text=True,
                              timeout=60)
