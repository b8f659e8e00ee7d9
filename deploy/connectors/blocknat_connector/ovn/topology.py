"""Reads which VMs are behind a logical router, and which of its traffic must stay with OVN. It performs no I/O."""

import collections
import dataclasses
import functools
import ipaddress
import re
import uuid
from collections.abc import Iterable

from blocknat_connector.ovn.database import Row
from blocknat_connector.ovn.keys import ROUTER_KEY
from blocknat_connector.ovn.northbound import Northbound

TRANSIT_NETWORK = ipaddress.IPv4Network("169.254.64.0/18")
# The router and an unused next hop have the first two addresses.
MAX_PORT_COUNT = TRANSIT_NETWORK.num_addresses - 4
# A VM has an address and 16 additional prefixes.
MAX_ADDRESS_COUNT = 17
UUID_PATTERN = re.compile(r"[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")


@dataclasses.dataclass(frozen=True)
class GuestPort:
    """The logical switch port of a VM."""

    row_id: uuid.UUID
    name: str
    # Of the Open vSwitch interface that carries it, which a trunk's subport shares with its parent.
    iface_id: str
    addresses: tuple[str, ...]
    router_ports: tuple[str, ...]

    @property
    def guest_id(self) -> str:
        """Neutron names a port with its ID. Any other name may pass to another tenant's port."""
        return self.name if UUID_PATTERN.fullmatch(self.name) else str(self.row_id)

    @property
    def group_name(self) -> str:
        return f"blocknat_{self.row_id.hex}"


@dataclasses.dataclass
class Topology:
    guest_ports: list[GuestPort] = dataclasses.field(default_factory=list)
    subnets: set[str] = dataclasses.field(default_factory=set)
    has_default_route: bool = False
    # The router ports that lead to the internet.
    uplinks: set[str] = dataclasses.field(default_factory=set)
    # OVN match expressions for packets that stay with OVN although they come from a guest port.
    exemptions: set[str] = dataclasses.field(default_factory=set)
    # Sources in `subnets` that are not one guest port's, and so stay with OVN.
    unserved_sources: set[str] = dataclasses.field(default_factory=set)
    warnings: list[str] = dataclasses.field(default_factory=list)


@functools.lru_cache(maxsize=1 << 18)
def parse_network(text: str) -> ipaddress.IPv4Network | None:
    try:
        return ipaddress.IPv4Network(text, strict=False)
    except ValueError:
        return None


def parse_networks(texts: Iterable[str]) -> list[ipaddress.IPv4Network]:
    """Returns the IPv4 addresses and prefixes among the words of `texts`."""
    return [network for text in texts for word in re.split(r"[\s,]+", text)
            if "." in word and (network := parse_network(word))]


@functools.lru_cache(maxsize=1 << 18)
def parse_addresses(text: str) -> tuple[tuple[int, str], ...]:
    """Returns each IPv4 address of a port's `addresses` as a number and as text, without any prefix length."""
    networks = parse_networks(word.partition("/")[0] for word in text.split())
    return tuple((int(network.network_address), str(network.network_address)) for network in networks)


def is_owned(row: Row) -> bool:
    return ROUTER_KEY in row["external_ids"]


class TopologyReader:
    def __init__(self, northbound: Northbound, router_id: uuid.UUID, router: Row) -> None:
        self.northbound = northbound
        self.router_id = router_id
        self.router = router
        self.router_ports = [port for port in northbound.get_rows("Logical_Router_Port", router["ports"]).values()
                             if not is_owned(port)]
        self.topology = Topology()

    def read_topology(self) -> Topology:
        """Raises ValueError if the router cannot use blocknat."""
        if "chassis" in self.router["options"]:
            raise ValueError("it runs only on the chassis in its options:chassis, and blocknat needs a distributed one")
        for port in self.router_ports:
            if any(network.overlaps(TRANSIT_NETWORK) for network in parse_networks(port["networks"])):
                raise ValueError(f"its port {port['name']!r} has addresses of {TRANSIT_NETWORK}, which blocknat needs")
        self.read_routes()
        self.read_translations(self.router)
        ports_by_switch = collections.defaultdict(list)
        for port in self.router_ports:
            # With that option, the gateway chassis routes for a VLAN.
            if port["name"] not in self.topology.uplinks and not is_gateway_port(port) and (
                    port["options"].get("reside-on-redirect-chassis") != "true"):
                for switch_id in self.find_switches(port):
                    ports_by_switch[switch_id].append(port)
        for switch_id, switch in self.northbound.get_rows("Logical_Switch", list(ports_by_switch)).items():
            self.read_switch(switch, ports_by_switch[switch_id])
        self.reject_shared_addresses()
        return self.topology

    def find_switches(self, router_port: Row) -> dict[uuid.UUID, Row]:
        peers = self.northbound.find_rows("Logical_Switch_Port", "peer_of_router_port", router_port["name"])
        return {switch_id: switch for peer_id in peers
                for switch_id, switch in self.northbound.find_rows("Logical_Switch", "switch_of_port", peer_id).items()}

    def has_guests(self, router_port: Row) -> bool:
        return any(port["type"] == "" for switch in self.find_switches(router_port).values()
                   for port in self.northbound.get_rows("Logical_Switch_Port", switch["ports"]).values())

    def find_output_ports(self, route: Row) -> list[Row]:
        if route["output_port"]:
            return [port for port in self.router_ports if port["name"] in route["output_port"]]
        return [port for port in self.router_ports if any(
            next_hop.subnet_of(network)
            for next_hop in parse_networks([route["nexthop"]]) for network in parse_networks(port["networks"]))]

    def read_routes(self) -> None:
        rows = self.northbound.get_rows("Logical_Router_Static_Route", self.router["static_routes"])
        routes = [(prefix, route) for route in rows.values() for prefix in parse_networks([route["ip_prefix"]])
                  if not is_owned(route) and route["policy"] != ["src-ip"]]
        uplinks: dict[str, Row] = {}
        for prefix, route in routes:
            if prefix.prefixlen == 0:
                self.topology.has_default_route |= not route["route_table"]
                # A default route through a VM leads to the tenant's own firewall, which must not be bypassed.
                uplinks |= {port["name"]: port for port in self.find_output_ports(route)
                            if is_gateway_port(port) or not self.has_guests(port)}
        self.topology.uplinks = set(uplinks)
        destinations = [network for port in uplinks.values() for network in parse_networks(port["networks"])]
        destinations += [prefix for prefix, route in routes if prefix.prefixlen != 0
                         and any(port["name"] in uplinks for port in self.find_output_ports(route))]
        self.topology.exemptions |= {f"ip4.dst == {destination}" for destination in destinations}

    def read_translations(self, router: Row) -> None:
        """The replies of a floating IP or a load balancer must pass OVN's reverse translation."""
        for rule in self.northbound.get_rows("NAT", router["nat"]).values():
            if rule["type"] != "snat":
                self.topology.exemptions |= {f"ip4.src == {source}" for source in parse_networks([rule["logical_ip"]])}
        groups = self.northbound.get_rows("Load_Balancer_Group", router["load_balancer_group"]).values()
        balancer_ids = [balancer_id for owner in (router, *groups) for balancer_id in owner["load_balancer"]]
        for balancer in self.northbound.get_rows("Load_Balancer", balancer_ids).values():
            protocol = (balancer["protocol"] or ["tcp"])[0]
            for backend in ",".join(balancer["vips"].values()).split(","):
                address, _, port = backend.strip().partition(":")
                port_match = f" && {protocol}.src == {int(port)}" if port.isdecimal() else ""
                self.topology.exemptions |= {f"ip4.src == {source}{port_match}" for source in parse_networks([address])}

    def read_switch(self, switch: Row, router_ports: list[Row]) -> None:
        subnets = [network for port in router_ports for network in parse_networks(port["networks"])]
        self.topology.subnets |= set(map(str, subnets))
        ranges = [range(int(subnet.network_address), int(subnet.broadcast_address) + 1) for subnet in subnets]
        router_port_names = tuple(sorted(port["name"] for port in router_ports))
        for row_id, port in self.northbound.get_rows("Logical_Switch_Port", switch["ports"]).items():
            addresses = tuple(dict.fromkeys(
                address for text in port["addresses"] + port["dynamic_addresses"]
                for number, address in parse_addresses(text) if any(number in numbers for numbers in ranges)))
            guest_port = GuestPort(row_id, port["name"], (port["parent_name"] or [port["name"]])[0], addresses,
                                   router_port_names)
            if port["type"] == "" and addresses and self.is_servable(guest_port):
                self.topology.guest_ports.append(guest_port)
            else:
                self.topology.unserved_sources.update(f"{address}/32" for address in addresses)
            if port["port_security"] != port["addresses"]:
                self.topology.unserved_sources.update(
                    {str(source) for source in parse_networks(port["port_security"])}
                    - {f"{address}/32" for address in addresses})

    def is_servable(self, port: GuestPort) -> bool:
        groups = self.northbound.find_rows("Port_Group", "group_name", port.group_name).values()
        if any(group["external_ids"][ROUTER_KEY] != str(self.router_id) for group in groups):
            cause = "another router with a gateway serves it"
        elif len(port.addresses) > MAX_ADDRESS_COUNT:
            cause = f"it has over {MAX_ADDRESS_COUNT} IPv4 addresses"
        else:
            return True
        self.topology.warnings.append(f"port {port.name!r} keeps OVN's SNAT: {cause}")
        return False

    def reject_shared_addresses(self) -> None:
        """The router could deliver the replies of one such port to the other."""
        ports = self.topology.guest_ports
        counts = collections.Counter(address for port in ports for address in port.addresses)
        self.topology.guest_ports = []
        for port in ports:
            if shared := [address for address in port.addresses if counts[address] > 1]:
                self.topology.warnings.append(f"port {port.name!r} has no egress: another port also has {shared[0]}")
            else:
                self.topology.guest_ports.append(port)


def is_gateway_port(router_port: Row) -> bool:
    return bool(router_port["gateway_chassis"] or router_port["ha_chassis_group"])
