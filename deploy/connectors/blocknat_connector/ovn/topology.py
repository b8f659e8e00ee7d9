"""Reads which VMs are behind a logical router, and which of its traffic must stay with OVN. It performs no I/O."""

import bisect
import collections
import dataclasses
import ipaddress
import itertools
import json
import re
import uuid
from collections.abc import Iterable

from blocknat_connector.ovn.addresses import ALL_ADDRESSES, parse_addresses, parse_networks, subtract_networks
from blocknat_connector.ovn.database import Row
from blocknat_connector.ovn.keys import DEVICE_ID_KEY, ROUTER_KEY
from blocknat_connector.ovn.northbound import Northbound

TRANSIT_NETWORK = ipaddress.IPv4Network("169.254.64.0/18")
# The router and an unused next hop have the first two addresses.
MAX_PORT_COUNT = TRANSIT_NETWORK.num_addresses - 4
# A VM has an address and 16 additional prefixes.
MAX_ADDRESS_COUNT = 17
UUID_PATTERN = re.compile(r"[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")
MAC_PATTERN = re.compile(r"([0-9a-fA-F]{1,2}:){5}[0-9a-fA-F]{1,2}")


def get_port_id(row_id: uuid.UUID, name: str) -> str:
    """Neutron names a port with its ID. Any other name may pass to another tenant's port."""
    return name if UUID_PATTERN.fullmatch(name) else str(row_id)


def format_set(values: Iterable[object]) -> str:
    return f"{{{', '.join(sorted(map(str, values)))}}}"


def format_ports(names: Iterable[str]) -> str:
    return format_set(map(json.dumps, names))


@dataclasses.dataclass(frozen=True)
class GuestPort:
    """The logical switch port of a VM."""

    row_id: uuid.UUID
    name: str
    # Of the Open vSwitch interface that carries it, which a trunk's subport shares with its parent.
    iface_id: str
    addresses: tuple[str, ...]
    router_ports: tuple[str, ...]
    device_id: str = ""
    router_mac_addresses: tuple[str, ...] = ()

    @property
    def guest_id(self) -> str:
        """A port that is attached to another instance has another guest."""
        port_id = get_port_id(self.row_id, self.name)
        if not self.device_id:
            return port_id
        is_uuid = UUID_PATTERN.fullmatch(self.device_id)
        return f"{port_id}.{self.device_id if is_uuid else uuid.uuid5(uuid.NAMESPACE_OID, self.device_id)}"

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
    # The destinations that `source_checks` omit, which therefore never take the NAT.
    local_destinations: set[str] = dataclasses.field(default_factory=set)
    # OVN match expressions for packets that stay with OVN although they come from a guest port.
    exemptions: set[str] = dataclasses.field(default_factory=set)
    # Sources in `subnets` that are not one guest port's, and so stay with OVN.
    unserved_sources: set[str] = dataclasses.field(default_factory=set)
    # For each switch, the ports whose addresses take the NAT, and the match for its packets to the internet.
    source_checks: dict[uuid.UUID, tuple[list[uuid.UUID], str]] = dataclasses.field(default_factory=dict)
    # For each port whose port security lets it use a neighbor's address, matches such packets to the internet.
    guard_matches: dict[uuid.UUID, str] = dataclasses.field(default_factory=dict)
    warnings: list[str] = dataclasses.field(default_factory=list)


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
        self.route_prefixes: list[ipaddress.IPv4Network] = []
        self.connected_networks = [network for port in self.router_ports
                                   for network in parse_networks(port["networks"])]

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
            self.read_switch(switch_id, switch, ports_by_switch[switch_id])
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
        self.route_prefixes = [prefix for prefix, _ in routes if prefix.prefixlen != 0]
        self.topology.local_destinations = set(map(str, self.connected_networks + self.route_prefixes))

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

    def read_switch(self, switch_id: uuid.UUID, switch: Row, router_ports: list[Row]) -> None:
        subnets = [network for port in router_ports for network in parse_networks(port["networks"])]
        mac_addresses = tuple(sorted(port["mac"] for port in router_ports if MAC_PATTERN.fullmatch(port["mac"])))
        if not (subnets and mac_addresses):
            return
        self.topology.subnets |= set(map(str, subnets))
        ranges = [range(int(subnet.network_address), int(subnet.broadcast_address) + 1) for subnet in subnets]
        router_port_names = tuple(sorted(port["name"] for port in router_ports))
        rerouted_prefixes = [prefix for prefix in self.route_prefixes
                             if any(prefix != subnet and prefix.subnet_of(subnet) for subnet in subnets)]
        # Only packets toward an uplink are exempt.
        exemptions = self.topology.exemptions if self.topology.uplinks and self.topology.has_default_route else set()
        served_numbers: dict[uuid.UUID, list[int]] = {}
        unconfined_ports: dict[uuid.UUID, Row] = {}
        for row_id, port in self.northbound.get_rows("Logical_Switch_Port", switch["ports"]).items():
            addresses = {address: number for text in port["addresses"] + port["dynamic_addresses"]
                         for number, address in parse_addresses(text) if any(number in numbers for numbers in ranges)}
            guest_port = GuestPort(row_id, port["name"], (port["parent_name"] or [port["name"]])[0], tuple(addresses),
                                   router_port_names, port["external_ids"].get(DEVICE_ID_KEY, ""), mac_addresses)
            if port["type"] == "" and addresses and self.is_servable(guest_port, rerouted_prefixes):
                self.topology.guest_ports.append(guest_port)
                served_numbers[row_id] = [number for address, number in addresses.items()
                                          if f"ip4.src == {address}/32" not in exemptions]
            else:
                self.topology.unserved_sources.update(f"{address}/32" for address in addresses)
            if port["type"] == "" and (port["port_security"] != port["addresses"] or not addresses):
                unconfined_ports[row_id] = port
        destinations = subtract_networks([ALL_ADDRESSES], self.connected_networks + self.route_prefixes)
        is_egress = f"eth.dst == {format_set(mac_addresses)} && ip4.dst == {format_set(destinations)}"
        if destinations:
            self.topology.source_checks[switch_id] = (
                [row_id for row_id, numbers in served_numbers.items() if numbers], is_egress)
        self.read_address_pairs(unconfined_ports, sorted(itertools.chain(*served_numbers.values())), subnets,
                                is_egress if destinations else None)

    def read_address_pairs(self, ports: dict[uuid.UUID, Row], served_numbers: list[int],
                           subnets: list[ipaddress.IPv4Network], is_egress: str | None) -> None:
        """The router no longer knows a packet's port, so it would pass a neighbor's address to that neighbor's NAT
        port. `served_numbers` are the sorted addresses that have one. `is_egress` matches the switch's packets to the
        internet, and is None if there are none."""
        def is_served(network: ipaddress.IPv4Network) -> bool:
            return (bisect.bisect_left(served_numbers, int(network.network_address))
                    != bisect.bisect_right(served_numbers, int(network.broadcast_address)))

        guarded_ports = {}
        for row_id, port in ports.items():
            own_networks = parse_networks(address for text in port["addresses"] + port["dynamic_addresses"]
                                          for _, address in parse_addresses(text))
            # An entry without an IP address, like no entry, allows every one.
            allowed = {network for entry in port["port_security"] or [""] for network in (
                parse_networks([entry]) if len(entry.split()) > 1 else [ALL_ADDRESSES])} - set(own_networks)
            self.topology.unserved_sources.update(str(network) for network in allowed if not is_served(network)
                                                  and any(map(network.overlaps, subnets)) and network != ALL_ADDRESSES)
            if any(map(is_served, allowed)):
                guarded_ports[row_id] = own_networks
        if not (guarded_ports and is_egress):
            return
        sources = subtract_networks(subnets, (network for network in parse_networks(self.topology.unserved_sources)
                                              if not is_served(network)))
        for row_id, own_networks in guarded_ports.items():
            if foreign_sources := subtract_networks(sources, own_networks):
                self.topology.guard_matches[row_id] = f"{is_egress} && ip4.src == {format_set(foreign_sources)}"

    def is_servable(self, port: GuestPort, rerouted_prefixes: list[ipaddress.IPv4Network]) -> bool:
        groups = self.northbound.find_rows("Port_Group", "group_name", port.group_name).values()
        if any(group["external_ids"][ROUTER_KEY] != str(self.router_id) for group in groups):
            cause = "another router with a gateway serves it"
        elif any(address.subnet_of(prefix) for prefix in rerouted_prefixes
                 for address in parse_networks(port.addresses)):
            cause = "a static route leads its replies elsewhere"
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
