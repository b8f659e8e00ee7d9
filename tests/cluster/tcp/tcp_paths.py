"""A Linux client and a Linux server, joined to a NAT by links that the test relays between TUN devices.

    client stack == inside link == NAT == outside link == server stack
"""

import contextlib
import os

from network_namespace import NetworkNamespace

CLIENT_ADDRESS = "10.0.0.5"
PUBLIC_ADDRESS = "203.0.113.1"
SERVER_ADDRESS = "198.51.100.129"

# Without saved metrics, no connection affects another.
STACK_SCRIPT = """
sysctl -qw net.ipv4.tcp_fastopen=3 net.ipv4.tcp_no_metrics_save=1
ip address add {address}/32 dev link0
ip route add default dev link0
"""

# The public address is not local, so a packet that conntrack finds invalid is lost, and not answered with a reset.
NFTABLES_SCRIPT = f"""
sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.outside.rp_filter=0
ip route add {CLIENT_ADDRESS} dev inside
ip route add {SERVER_ADDRESS} dev outside
nft 'table ip nat {{
  chain forward {{ type filter hook forward priority filter; ct state invalid drop; }}
  chain postrouting {{ type nat hook postrouting priority srcnat; oif outside snat to {PUBLIC_ADDRESS}; }}
}}'
"""

VM_SCRIPT = f"""
sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.inside.accept_local=1
ip route delete local {CLIENT_ADDRESS} table local
ip route add {CLIENT_ADDRESS} dev inside
"""


class NatPath(contextlib.ExitStack):
    """`devices[link, direction]` holds the descriptors from which a link reads and to which it writes."""

    def __init__(self, inside_namespace, outside_namespace):
        super().__init__()
        self.client_namespace, client_device = self.create_stack(CLIENT_ADDRESS)
        self.server_namespace, server_device = self.create_stack(SERVER_ADDRESS)
        inside_device = self.open_device(inside_namespace, "inside")
        outside_device = self.open_device(outside_namespace, "outside")
        self.devices = {("inside", "outbound"): (client_device, inside_device),
                        ("inside", "inbound"): (inside_device, client_device),
                        ("outside", "outbound"): (outside_device, server_device),
                        ("outside", "inbound"): (server_device, outside_device)}

    def open_device(self, namespace, name):
        descriptor = namespace.open_tun_device(name)
        self.callback(os.close, descriptor)
        return descriptor

    def create_stack(self, address):
        namespace = self.enter_context(NetworkNamespace.create())
        device = self.open_device(namespace, "link0")
        namespace.run_script(STACK_SCRIPT.format(address=address))
        return namespace, device


@contextlib.contextmanager
def open_nftables_path(extra_script=""):
    with NetworkNamespace.create() as namespace, NatPath(namespace, namespace) as path:
        namespace.run_script(NFTABLES_SCRIPT + extra_script)
        yield path


@contextlib.contextmanager
def open_cluster_path(cluster, vm_name):
    """Turns the VM's namespace and the internet's into routers in front of the two stacks."""
    with cluster.open_namespace(vm_name) as vm, cluster.open_namespace("internet") as internet, \
            NatPath(vm, internet) as path:
        cluster.run_in(vm_name, "ping", "-c1", "-w20", "198.51.100.1")
        vm.run_script(VM_SCRIPT)
        internet.run_script(f"sysctl -qw net.ipv4.ip_forward=1; ip route add {SERVER_ADDRESS} dev outside")
        cluster.run_in("router", "ip", "route", "add", SERVER_ADDRESS, "via", "198.51.100.1")
        yield path
