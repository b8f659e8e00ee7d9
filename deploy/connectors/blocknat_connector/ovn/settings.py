"""The operator's setting: which gateway a logical router has.

It is stored in the router's transit switch, because Neutron replaces a router's own external_ids at each update.
"""

import uuid

from blocknat_connector.api import make_vm_name
from blocknat_connector.ovn.database import Changes, Database
from blocknat_connector.ovn.keys import GATEWAY_KEY, ROUTER_KEY
from blocknat_connector.ovn.northbound import Northbound
from blocknat_connector.ovn.topology import TopologyReader
from blocknat_connector.ovn.transit import Transit, make_transit_name


class Settings:
    """Every method may raise CommandError, or ValueError for bad input."""

    def __init__(self, database: Database) -> None:
        database.wait_until_current()
        self.database = database
        self.northbound = Northbound(database.rows)
        self.northbound.update_indexes(database.take_changed_rows())

    def find_router(self, name: str) -> uuid.UUID:
        router_ids = [router_id for router_id, router in self.database.rows["Logical_Router"].items()
                      if name == str(router_id) or router["name"] in (name, f"neutron-{name}")]
        if len(router_ids) != 1:
            raise ValueError(f"{len(router_ids)} logical routers are named {name!r}; pass the UUID of one" if router_ids
                             else f"no logical router has the name, UUID or Neutron ID {name!r}")
        return router_ids[0]

    def set_gateway(self, router_name: str, gateway: str) -> None:
        if make_vm_name(gateway) != gateway:
            raise ValueError(f"{gateway!r} is not the name of a gateway")
        transit = Transit(self.northbound, self.find_router(router_name))
        assert transit.router
        try:
            TopologyReader(self.northbound, transit.router_id, transit.router).read_topology()
        except ValueError as error:
            raise ValueError(f"the router {router_name!r} cannot have a gateway: {error}") from error
        keys = {ROUTER_KEY: str(transit.router_id), GATEWAY_KEY: gateway}
        changes = Changes()
        if transit.switch_id:
            changes.updates = [("Logical_Switch", switch_id, {"external_ids": keys}) for switch_id in transit.switches]
        else:
            changes.insertions = [
                ("Logical_Switch", {"name": make_transit_name(transit.router_id), "external_ids": keys}, None)]
        self.database.commit_changes(changes)

    def unset_gateway(self, router_name: str) -> None:
        """Restores OVN's SNAT in one transaction, also while no central process runs."""
        self.database.commit_changes(Transit(self.northbound, self.find_router(router_name)).plan_removal())

    def list_gateways(self) -> list[tuple[str, str, int, list[str]]]:
        """Returns the name, gateway, count of connected ports and warnings of each router with a gateway."""
        entries = []
        for router_id, router in self.database.rows["Logical_Router"].items():
            if (transit := Transit(self.northbound, router_id)).switch:
                try:
                    warnings = TopologyReader(self.northbound, router_id, router).read_topology().warnings
                except ValueError as error:
                    warnings = [f"keeps OVN's SNAT: {error}"]
                port_count = sum(row["type"] == "localport" for row in transit.rows["Logical_Switch_Port"].values())
                entries.append((router["name"], transit.switch["external_ids"].get(GATEWAY_KEY, ""), port_count,
                                warnings))
        return sorted(entries)
