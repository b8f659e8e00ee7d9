"""The northbound rows that lead a router's egress to the agents. It performs no I/O.

    VM port -- switch -- router -- transit switch -- NAT port (one for each VM) -- veth -- agent

A NAT port is a localport, so the packets stay on the VM's chassis. The policy that leads to it, and the ACL that passes
its replies, name the VM by the address set of a port group with that port alone. OVN empties the set in the transaction
that deletes the port or changes its address. So no state of the connector can pass a reply to a successor (P1).
Likewise, only that port may send the address toward the NAT, and a reply's next hop must be the VM itself.

The switch checks the sender, because the router no longer knows it. So the policies lead to a NAT port only the packets
that the switch has checked: those to the router's MAC address whose destination is not local and was not translated.
"""

import collections
import hashlib
import uuid

from blocknat_connector.devices import get_gateway_mac_address
from blocknat_connector.ovn.database import Changes, NewRow, Row
from blocknat_connector.ovn.keys import (ADDRESS_KEY, GUARD_KEY, GUEST_ID_KEY, IFACE_ID_KEY, ROUTER_KEY,
                                         ROUTER_MAC_ADDRESS)
from blocknat_connector.ovn.northbound import Northbound
from blocknat_connector.ovn.topology import (MAX_PORT_COUNT, TRANSIT_NETWORK, GuestPort, Topology, format_ports,
                                             format_set, is_owned)

# These are the lowest, so that the operator's own policies prevail.
DROP_PRIORITY, ALLOW_PRIORITY, REROUTE_PRIORITY, EXEMPTION_PRIORITY = range(1, 5)
SOURCE_DROP_PRIORITY, SOURCE_ALLOW_PRIORITY, MAX_ACL_PRIORITY = 0, 1, 32767
# Unlike the to-lport stage, this one has no exceptions for DNS replies and service monitors.
SOURCE_CHECK_OPTIONS = {"apply-after-lb": "true"}
# Where ovn-northd's routing stage leaves the IPv4 next hop for the policies.
NEXT_HOP_REGISTER = "reg0"
ROUTER_ADDRESS, UNUSED_NEXT_HOP = str(TRANSIT_NETWORK[1]), str(TRANSIT_NETWORK[2])
# For each table, the table and the column that refer to its rows.
PARENT_COLUMNS = {
    "Logical_Router_Port": ("Logical_Router", "ports"),
    "Logical_Router_Static_Route": ("Logical_Router", "static_routes"),
    "Logical_Router_Policy": ("Logical_Router", "policies"),
    "Logical_Switch_Port": ("Logical_Switch", "ports"),
    "ACL": ("Logical_Switch", "acls"),
}
COMPARED_COLUMNS = {
    "Logical_Router_Port": ("name", "mac", "networks"),
    "Logical_Router_Static_Route": ("ip_prefix", "nexthop"),
    "Logical_Router_Policy": ("priority", "match", "action", "nexthops"),
    "Logical_Switch_Port": ("name", "type", "addresses", "options", "external_ids"),
    "ACL": ("direction", "priority", "match", "action"),
    "Port_Group": ("name", "ports", "external_ids"),
}


def make_transit_name(router_id: uuid.UUID) -> str:
    return f"blocknat-{router_id}"


def make_nat_port_name(port: GuestPort) -> str:
    return f"blocknat-nat-{port.row_id}"


def make_row_key(table: str, row: Row) -> tuple[object, ...]:
    """Ignores the keys that Neutron or ovn-northd add to a map."""
    def freeze(value: object) -> object:
        if isinstance(value, dict):
            return frozenset(item for item in value.items() if item[0].startswith(("blocknat:", "router-port")))
        return tuple(value) if isinstance(value, list) else value

    return (table, bool(row.get("acls")), *(freeze(row[column]) for column in COMPARED_COLUMNS[table]))


class Transit:
    """The rows that the connector has for one router. Neither the router nor its transit switch need exist."""

    def __init__(self, northbound: Northbound, router_id: uuid.UUID) -> None:
        self.router_id = router_id
        self.router = northbound.get_rows("Logical_Router", [router_id]).get(router_id)
        self.switches = northbound.find_rows("Logical_Switch", "transit_switch", str(router_id))
        self.switch_id = next(iter(self.switches), None)
        self.switch = self.switches[self.switch_id] if self.switch_id else None
        self.rows = {"Port_Group": northbound.find_rows("Port_Group", "groups_of_router", str(router_id))}
        for table, (parent_table, column) in PARENT_COLUMNS.items():
            parent = self.router if parent_table == "Logical_Router" else self.switch
            rows = northbound.get_rows(table, parent[column] if parent else [])
            self.rows[table] = {row_id: row for row_id, row in rows.items() if is_owned(row)}

    def find_parent(self, table: str) -> tuple[str, uuid.UUID, str] | None:
        if table not in PARENT_COLUMNS:
            return None
        parent_table, column = PARENT_COLUMNS[table]
        parent_id = self.router_id if parent_table == "Logical_Router" else self.switch_id
        assert parent_id
        return parent_table, parent_id, column

    def plan_removal(self) -> Changes:
        """Returns the changes that leave no trace, not even the setting."""
        changes = Changes()
        changes.deletions = [(table, row_id, parent) for table, rows in self.rows.items() for row_id in rows
                             if not (parent := self.find_parent(table)) or parent[0] == "Logical_Router"]
        changes.deletions += [("Logical_Switch", switch_id, None) for switch_id in self.switches]
        return changes

    def plan_changes(self, topology: Topology | None) -> Changes:
        """Without a `topology`, only the setting remains."""
        assert self.switch_id
        changes = Changes(preconditions=[("Logical_Switch", self.switch_id, "external_ids")])
        missing_rows = {make_row_key(table, row): (table, row)
                        for table, row in (self.build_rows(topology) if topology else [])}
        for table, rows in self.rows.items():
            changes.deletions += [(table, row_id, self.find_parent(table)) for row_id, row in rows.items()
                                  if not missing_rows.pop(make_row_key(table, row), None)]
        for table, row in missing_rows.values():
            row["external_ids"] = {ROUTER_KEY: str(self.router_id), **row.get("external_ids", {})}
            changes.insertions.append((table, row, self.find_parent(table)))
        return changes

    def assign_next_hops(self, topology: Topology) -> dict[GuestPort, str]:
        """Each port keeps its next hop. Removes the ports that get none from `topology`."""
        ports = {make_nat_port_name(port): port for port in topology.guest_ports}
        holders = {address.rpartition(" ")[2]: ports[row["name"]] for row in self.rows["Logical_Switch_Port"].values()
                   for address in row["addresses"][:1] if row["name"] in ports and " 169.254." in address}
        next_hops = {port: next_hop for next_hop, port in holders.items()}
        prefix = TRANSIT_NETWORK.network_address.packed
        candidates = (f"{prefix[0]}.{prefix[1]}.{prefix[2] + index // 256}.{index % 256}"
                      for index in range(3, 3 + MAX_PORT_COUNT))
        next_hops.update(zip([port for port in ports.values() if port not in next_hops],
                             (candidate for candidate in candidates if candidate not in holders)))
        if excess_count := len(ports) - len(next_hops):
            topology.warnings.append(f"{excess_count} ports have no egress: a router serves at most {MAX_PORT_COUNT}")
            topology.guest_ports = list(next_hops)
        return next_hops

    def build_rows(self, topology: Topology) -> list[tuple[str, Row]]:
        name = make_transit_name(self.router_id)
        owner = {ROUTER_KEY: str(self.router_id)}
        is_egress = f"outport == {format_ports(topology.uplinks | {name})}"
        rows: dict[str, list[Row]] = collections.defaultdict(list)

        def add_policy(priority: int, match: str, action: str, *next_hops: str) -> None:
            rows["Logical_Router_Policy"].append(
                {"priority": priority, "match": match, "action": action, "nexthops": list(next_hops)})

        def add_acl(priority: int, match: str, action: str) -> None:
            rows["ACL"].append({"direction": "from-lport", "priority": priority, "match": match, "action": action})

        def add_group(group_name: str, port_ids: list[uuid.UUID], priority: int, match: str, action: str,
                      options: dict[str, str]) -> None:
            """The group's ACL applies on the switch of its ports."""
            acl = NewRow("ACL", {"direction": "from-lport", "priority": priority, "match": match, "action": action,
                                 "options": options})
            rows["Port_Group"].append({"name": group_name, "ports": sorted(port_ids), "acls": acl,
                                       "external_ids": owner | {GUARD_KEY: hashlib.sha256(match.encode()).hexdigest()}})

        next_hops = self.assign_next_hops(topology)
        rows["Logical_Router_Port"].append(
            {"name": name, "mac": ROUTER_MAC_ADDRESS, "networks": [f"{ROUTER_ADDRESS}/{TRANSIT_NETWORK.prefixlen}"]})
        rows["Logical_Switch_Port"].append({"name": f"{name}-peer", "type": "router", "addresses": ["router"],
                                            "options": {"router-port": name}, "external_ids": owner})
        if not topology.has_default_route:  # The router would drop a packet before it applies the policies.
            rows["Logical_Router_Static_Route"].append({"ip_prefix": "0.0.0.0/0", "nexthop": UNUSED_NEXT_HOP})
        add_acl(1, "eth.type == 0x800 || eth.type == 0x806", "drop")
        add_acl(2, f'inport == "{name}-peer"', "allow")
        add_policy(DROP_PRIORITY, f'ip4 && outport == "{name}"', "drop")
        add_policy(DROP_PRIORITY, f'ip4 && inport == "{name}"', "drop")
        add_policy(EXEMPTION_PRIORITY, f'ip4 && outport == "{name}" && ct.dnat', "drop")
        add_policy(EXEMPTION_PRIORITY, f'outport == "{name}" && ip4.dst == '
                                       f"{format_set(topology.local_destinations | {str(TRANSIT_NETWORK)})}", "drop")
        # A match cannot negate `inport`, so each VM's own ACL overrides this one. Security groups are in an earlier
        # stage, so neither overrides them.
        served_ids = {port.row_id for port in next_hops}
        for switch_id, (port_ids, match) in topology.source_checks.items():
            if port_ids := list(served_ids.intersection(port_ids)):
                group_name = f"blocknat_sources_{self.router_id.hex}_{switch_id.hex}"
                add_group(group_name, port_ids, SOURCE_DROP_PRIORITY, f"{match} && ip4.src == ${group_name}_ip4",
                          "drop", SOURCE_CHECK_OPTIONS)
        for port_id, match in topology.guard_matches.items():
            group_name = f"blocknat_guard_{self.router_id.hex}_{port_id.hex}"
            port_match = f"inport == @{group_name} && {match}"
            add_group(group_name, [port_id], MAX_ACL_PRIORITY, port_match, "drop", {})
            # OVN passes what conntrack takes for a reply before any ACL, so these packets must skip conntrack.
            add_group(f"{group_name}_untracked", [port_id], 0, port_match, "allow-stateless", {})
        if topology.uplinks:
            is_uplink = f"outport == {format_ports(topology.uplinks)}"
            if topology.subnets:  # A new port must not bypass the gateway's rules through OVN's SNAT.
                add_policy(DROP_PRIORITY, f"{is_uplink} && ip4.src == {format_set(topology.subnets)}", "drop")
            for source in topology.unserved_sources:
                add_policy(ALLOW_PRIORITY, f"{is_uplink} && ip4.src == {source}", "allow")
            for exemption in (*topology.exemptions, "ip4 && ct.dnat",
                              f"ip4.dst == {format_set(topology.local_destinations)}"):
                add_policy(EXEMPTION_PRIORITY, f"{is_uplink} && {exemption}", "allow")
        for port, next_hop in next_hops.items():
            nat_port_name, address_set = make_nat_port_name(port), f"${port.group_name}_ip4"
            router_ports, mac_addresses = format_ports(port.router_ports), format_set(port.router_mac_addresses)
            add_group(port.group_name, [port.row_id], SOURCE_ALLOW_PRIORITY,
                      f"inport == @{port.group_name} && eth.dst == {mac_addresses} && ip4.src == {address_set}",
                      "allow", SOURCE_CHECK_OPTIONS)
            rows["Logical_Switch_Port"].append({
                "name": nat_port_name, "type": "localport", "options": {},
                "addresses": [f"{get_gateway_mac_address(port.addresses[0])} {next_hop}"],
                "external_ids": owner | {GUEST_ID_KEY: port.guest_id, ADDRESS_KEY: port.addresses[0],
                                         IFACE_ID_KEY: port.iface_id}})
            add_policy(REROUTE_PRIORITY, f"inport == {router_ports} && eth.dst == {mac_addresses} && {is_egress} "
                                         f"&& ip4.src == {address_set}", "reroute", next_hop)
            # Another network with the same addresses may replace the VM's, or a route may lead them to a neighbor.
            add_policy(ALLOW_PRIORITY, f'inport == "{name}" && outport == {router_ports} && eth.src == {mac_addresses} '
                                       f"&& ip4.dst == {address_set} && {NEXT_HOP_REGISTER} == {address_set}", "allow")
            add_acl(2, f'inport == "{nat_port_name}" && ip4.dst == {address_set}', "allow")
        return [(table, row) for table, table_rows in rows.items() for row in table_rows]
