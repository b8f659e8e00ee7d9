"""The operator's setting: which gateway a logical router has.

It is stored in the router's transit switch, because Neutron replaces a router's own external_ids at each update.
Every function may raise CommandError, or ValueError for bad input. `remotes` are those of the northbound database.
"""

import contextlib
import uuid

from blocknat_connector.api import make_vm_name
from blocknat_connector.ovn.database import Changes, Database
from blocknat_connector.ovn.keys import GATEWAY_KEY, ROUTER_KEY
from blocknat_connector.ovn.northbound import COLUMNS, DATABASE_NAME, Northbound
from blocknat_connector.ovn.topology import TopologyReader
from blocknat_connector.ovn.transit import Transit, make_transit_name

# These grow with the number of VMs.
LARGE_TABLES = ("Logical_Router_Policy", "Logical_Switch", "Logical_Switch_Port", "ACL", "Port_Group")


def find_router(remotes: str, name: str) -> uuid.UUID:
    with contextlib.closing(Database(remotes, DATABASE_NAME, {"Logical_Router": "name"}, leader_only=True)) as database:
        database.wait_until_current()
    router_ids: list[uuid.UUID] = [router_id for router_id, router in database.rows["Logical_Router"].items()
                                   if name == str(router_id) or router["name"] in (name, f"neutron-{name}")]
    if len(router_ids) != 1:
        raise ValueError(f"{len(router_ids)} logical routers are named {name!r}; pass the UUID of one" if router_ids
                         else f"no logical router has the name, UUID or Neutron ID {name!r}")
    return router_ids[0]


def read_northbound(remotes: str, router_id: uuid.UUID | None = None) -> tuple[Database, Northbound]:
    """With `router_id`, reads only the connector's rows for that router from the large tables."""
    database = Database(remotes, DATABASE_NAME, COLUMNS, leader_only=True)
    if router_id:
        database.cond_change("Logical_Router", [["_uuid", "==", ["uuid", str(router_id)]]])
        for table in LARGE_TABLES:
            database.cond_change(table, [["external_ids", "includes", ["map", [[ROUTER_KEY, str(router_id)]]]]])
    database.wait_until_current()
    northbound = Northbound(database.rows)
    northbound.update_indexes(database.take_changed_rows())
    return database, northbound


def set_gateway(remotes: str, router_name: str, gateway: str) -> None:
    if make_vm_name(gateway) != gateway:
        raise ValueError(f"{gateway!r} is not the name of a gateway")
    router_id = find_router(remotes, router_name)
    database, northbound = read_northbound(remotes, router_id)
    transit = Transit(northbound, router_id)
    try:
        if not transit.router:
            raise ValueError("it has just been deleted")
        TopologyReader(northbound, router_id, transit.router).read_topology()
    except ValueError as error:
        raise ValueError(f"the router {router_name!r} cannot have a gateway: {error}") from error
    keys = {ROUTER_KEY: str(router_id), GATEWAY_KEY: gateway}
    changes = Changes(updates=[("Logical_Switch", switch_id, {"external_ids": keys}) for switch_id in transit.switches])
    if not changes:
        changes.insertions = [("Logical_Switch", {"name": make_transit_name(router_id), "external_ids": keys}, None)]
    database.commit_changes(changes)


def unset_gateway(remotes: str, router_name: str) -> None:
    """Restores OVN's SNAT in one transaction, also while no central process runs."""
    router_id = find_router(remotes, router_name)
    database, northbound = read_northbound(remotes, router_id)
    database.commit_changes(Transit(northbound, router_id).plan_removal())


def list_gateways(remotes: str) -> list[tuple[str, str, int, list[str]]]:
    """Returns the name, gateway, count of connected ports and warnings of each router with a gateway."""
    database, northbound = read_northbound(remotes)
    entries = []
    for router_id, router in database.rows["Logical_Router"].items():
        if (transit := Transit(northbound, router_id)).switch:
            try:
                warnings = TopologyReader(northbound, router_id, router).read_topology().warnings
            except ValueError as error:
                warnings = [f"keeps OVN's SNAT: {error}"]
            port_count = sum(row["type"] == "localport" for row in transit.rows["Logical_Switch_Port"].values())
            entries.append((router["name"], transit.switch["external_ids"].get(GATEWAY_KEY, ""), port_count, warnings))
    return sorted(entries)
