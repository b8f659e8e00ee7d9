"""The northbound tables that the connector reads, with indexes."""

import collections
import uuid

from blocknat_connector.ovn.database import Row, Tables
from blocknat_connector.ovn.keys import ROUTER_KEY

DATABASE_NAME = "OVN_Northbound"
COLUMNS = {
    "Logical_Router": "name ports static_routes policies nat load_balancer load_balancer_group options",
    "Logical_Router_Port": "name mac networks gateway_chassis ha_chassis_group options external_ids",
    "Logical_Router_Static_Route": "ip_prefix nexthop output_port policy route_table external_ids",
    "Logical_Router_Policy": "priority match action nexthops external_ids",
    "Logical_Switch": "name ports acls external_ids",
    "Logical_Switch_Port": "name type addresses dynamic_addresses port_security parent_name options external_ids",
    "ACL": "direction priority match action options external_ids",
    "Port_Group": "name ports acls external_ids",
    "NAT": "type external_ip logical_ip",
    "Load_Balancer": "vips protocol",
    "Load_Balancer_Group": "load_balancer",
}

# A row's UUID, or a key of `list_index_keys`.
Dependency = uuid.UUID | tuple[str, object]


def list_index_keys(table: str, row: Row) -> list[tuple[str, object]]:
    owner = row.get("external_ids", {}).get(ROUTER_KEY)
    if table == "Logical_Switch":
        return [("transit_switch", owner)] if owner else [("switch_of_port", port_id) for port_id in row["ports"]]
    if table == "Logical_Switch_Port" and row["type"] == "router":
        return [("peer_of_router_port", row["options"].get("router-port"))]
    if table == "Port_Group" and owner:
        return [("groups_of_router", owner), ("group_name", row["name"])]
    return []


class Northbound:
    """Records in `dependencies` whatever is read through it."""

    def __init__(self, tables: Tables) -> None:
        self.tables = tables
        self.indexes: dict[tuple[str, object], set[uuid.UUID]] = collections.defaultdict(set)
        self.dependencies: set[Dependency] = set()

    def update_indexes(self, changed_rows: dict[uuid.UUID, tuple[str, Row | None]]) -> set[Dependency]:
        """Takes the result of `Database.take_changed_rows`, and returns the dependencies that have changed."""
        changed: set[Dependency] = set(changed_rows)
        for row_id, (table, previous_row) in changed_rows.items():
            previous_keys, keys = (set(list_index_keys(table, row) if row else ())
                                   for row in (previous_row, self.tables[table].get(row_id)))
            for key in previous_keys - keys:
                self.indexes[key].discard(row_id)
                if not self.indexes[key]:
                    del self.indexes[key]
            for key in keys - previous_keys:
                self.indexes[key].add(row_id)
            changed |= previous_keys ^ keys
        return changed

    def get_rows(self, table: str, row_ids: list[uuid.UUID]) -> dict[uuid.UUID, Row]:
        self.dependencies.update(row_ids)
        rows = self.tables[table]
        return {row_id: row for row_id in row_ids if (row := rows.get(row_id)) is not None}

    def find_rows(self, table: str, index: str, value: object) -> dict[uuid.UUID, Row]:
        self.dependencies.add((index, value))
        return self.get_rows(table, sorted(self.indexes.get((index, value), ())))
