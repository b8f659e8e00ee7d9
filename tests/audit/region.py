"""The audited region: three tenants with equal private addresses, one of them with an almost empty pool."""

import typing

IDLE_TIMEOUT = 2  # udp_timeout and icmp_timeout, in seconds.
REUSE_DELAY = 2
QUARANTINE = IDLE_TIMEOUT + REUSE_DELAY
HOST_TIMEOUT = 4
# Half of the flows get a late reply, so the default of 24 h would reserve nearly every tuple of the 20 free blocks of
# shop. This value is the duration of a Mode.STREAM flow. The other gateways have the default.
SHOP_STREAM_REUSE_DELAY = 8
CONTROLLERS = [f"controller-{index}" for index in range(3)]
BORDERS = [f"border-{index}" for index in range(3)]
HOSTS = [f"host-{index}" for index in range(3)]
IDLE_HOST = "host-3"
# A pool has at least one address, or 1,008 blocks of 64 ports. The floors of idle VMs occupy all but 20 of them.
IDLE_VM_COUNT = 988
BLOCK_SIZES = {"shop": 64, "blog": 1024, "wiki": 1024, "markers": 16, "mail": 1024}
ADDRESSES = {name: f"203.0.113.{index}" for index, name in enumerate(BLOCK_SIZES, 1)}
PUBLIC_PORTS = range(1024, 65536)


class PacketPath(typing.NamedTuple):
    agent_fast_path: str
    border_fast_path: str
    logged_gateways: tuple
    has_direct_egress: bool = False
    has_xdp_borders: bool = False
    has_vhost_user: bool = False


PACKET_PATHS = {"on": PacketPath("on", "on", ("wiki",)),
                "off": PacketPath("off", "off", tuple(ADDRESSES)),
                "logged": PacketPath("on", "on", tuple(ADDRESSES)),
                "direct": PacketPath("on", "on", ("wiki",), has_direct_egress=True),
                "xdp": PacketPath("on", "on", ("wiki",), has_xdp_borders=True),
                "vhost-user": PacketPath("on", "on", ("wiki",), has_vhost_user=True),
                "agents": PacketPath("on", "off", ("wiki",)),
                "borders": PacketPath("off", "on", ("wiki",))}


class Vm(typing.NamedTuple):
    interface: str
    gateway: str
    host: str
    address: str
    base_rate: int  # New flows per second.
    burst_rate: int
    is_below_floor: bool  # Whether these rates need fewer tuples than min_ports_per_vm.
    replacement_count: int = 0
    has_guest_id: bool = False

    @property
    def name(self):
        return f"{self.interface}.{self.replacement_count}"


VMS = [Vm("shop-0", "shop", "host-0", "10.0.0.5", 5, 300, False),
       Vm("shop-1", "shop", "host-1", "10.0.0.6", 5, 300, False),
       Vm("shop-2", "shop", "host-2", "10.0.0.7", 5, 300, False),
       Vm("shop-3", "shop", "host-1", "10.0.0.8", 40, 150, False),
       Vm("shop-4", "shop", "host-0", "10.0.0.9", 5, 5, True),
       Vm("blog-0", "blog", "host-0", "10.0.0.5", 50, 50, True),
       Vm("wiki-0", "wiki", "host-2", "10.0.0.5", 50, 50, True)]
# Only fill_mail_pool declares these. They open long flows, and those that a fault requests.
# With its guest_id, mail-1 gets its block back after a reboot without a probation. A probation would hold the streamed
# tuples, and those holds would keep the block from the VM's successor for as long as the streams continue.
MAIL_VMS = [Vm("mail-1", "mail", "host-1", "10.0.0.5", 0, 0, False, has_guest_id=True),
            Vm("mail-2", "mail", "host-2", "10.0.0.6", 0, 0, False)]


def build_gateway(name, address, packet_path):
    overrides = dict(stream_reuse_delay=f"{SHOP_STREAM_REUSE_DELAY}s") if name == "shop" else {}
    return dict(name=name, addresses=[address], block_size=BLOCK_SIZES[name], min_ports_per_vm=BLOCK_SIZES[name],
                reuse_delay=f"{REUSE_DELAY}s", udp_timeout=f"{IDLE_TIMEOUT}s", icmp_timeout=f"{IDLE_TIMEOUT}s",
                tcp_transitory_timeout="5s", tcp_established_timeout="20s",
                flow_log=name in packet_path.logged_gateways, **overrides)


def build_vm(vm):
    return dict(name=vm.name, gateway=vm.gateway, host=vm.host, address=vm.address, interface=vm.interface,
                **(dict(guest_id=vm.name) if vm.has_guest_id else {}))


def build_idle_vm(gateway, index):
    """Returns a VM that is declared but never attached."""
    return dict(name=f"{gateway}-idle-{index}", gateway=gateway, host=IDLE_HOST,
                address=f"172.16.{index // 250}.{index % 250 + 1}",
                interface=f"udp:127.0.0.1:{7420 + list(ADDRESSES).index(gateway)}/{index + 1}")


def build_settings(packet_path, host_timeout=f"{HOST_TIMEOUT}s"):
    return dict(host_timeout=host_timeout) | (dict(egress="direct") if packet_path.has_direct_egress else {})


def build_manifest(packet_path):
    return dict(settings=build_settings(packet_path), vms=[build_vm(vm) for vm in VMS],
                gateways=[build_gateway(name, address, packet_path) for name, address in ADDRESSES.items()])
