"""The central process: reconciles each router's transit rows and VMs whenever a row that they depend on changes."""

import concurrent.futures
import logging
import threading
import time
import uuid

from blocknat_connector.api import make_vm_name
from blocknat_connector.commands import CommandError
from blocknat_connector.ovn.database import Changes, Database, wait_for_updates
from blocknat_connector.ovn.declarations import Chassis, Declarations, Guest
from blocknat_connector.ovn.keys import DEVICE_ID_KEY, GATEWAY_KEY, ROUTER_KEY
from blocknat_connector.ovn.northbound import Dependency, Northbound
from blocknat_connector.ovn.topology import GuestPort, TopologyReader, get_port_id
from blocknat_connector.ovn.transit import Transit

LOCK_NAME = "blocknat_ovn"
RETRY_DELAY_SECONDS = 1
SOUTHBOUND_COLUMNS = {"Port_Binding": "logical_port chassis additional_chassis external_ids",
                      "Chassis": "hostname encaps", "Encap": "ip"}


def parse_uuid(text: str) -> uuid.UUID | None:
    try:
        return uuid.UUID(text)
    except ValueError:
        return None


class Central:
    """Any number may run. The one with the northbound database's lock acts."""

    def __init__(self, northbound: Database, southbound: Database, declarations: Declarations) -> None:
        self.northbound_database = northbound
        self.southbound = southbound
        self.declarations = declarations
        self.northbound = Northbound(northbound.rows)
        self.is_active = False
        self.dependencies: dict[uuid.UUID, set[Dependency]] = {}
        self.outdated_routers: set[uuid.UUID] = set()
        self.retry_times: dict[uuid.UUID, float] = {}
        self.warnings: dict[uuid.UUID, set[str]] = {}
        # By router, and then by port name: the port and its gateway.
        self.router_ports: dict[uuid.UUID, dict[str, tuple[GuestPort, str]]] = {}
        self.ports: dict[str, tuple[GuestPort, str]] = {}
        self.binding_ids: dict[str, uuid.UUID] = {}
        self.outdated_ports: set[str] = set()
        self.vm_names: dict[str, str] = {}
        self.guests: dict[str, Guest] = {}
        northbound.set_lock(LOCK_NAME)
        southbound.cond_change("Port_Binding", [["type", "==", ""]])

    def reconcile_forever(self) -> None:
        worker: concurrent.futures.Future[None] = concurrent.futures.Future()

        def run_worker() -> None:
            try:
                self.declarations.reconcile_forever(self.list_port_ids)
            except Exception as error:
                worker.set_exception(error)

        threading.Thread(target=run_worker, daemon=True).start()
        while not worker.done():
            self.reconcile_changes()
            if not (self.is_active and (self.outdated_routers or self.northbound_database.changed_rows)):
                wait_for_updates([self.northbound_database, self.southbound], timeout=RETRY_DELAY_SECONDS)
        worker.result()

    def list_port_ids(self) -> set[str]:
        """Any thread may call this."""
        return {get_port_id(row_id, row["name"])
                for row_id, row in self.northbound_database.rows["Logical_Switch_Port"].copy().items()}

    def reconcile_changes(self) -> None:
        self.northbound_database.run()
        self.southbound.run()
        self.read_northbound_changes()
        self.read_southbound_changes()
        was_active = self.is_active
        self.is_active = self.northbound_database.is_current() and self.northbound_database.has_lock
        if self.is_active != was_active:
            logging.info("active: this process has the northbound database's lock" if self.is_active else
                         "standing by: the northbound database is unreachable, or another process has its lock")
        if self.is_active:
            current_time = time.monotonic()
            self.outdated_routers |= {router for router, due in self.retry_times.items() if due <= current_time}
            for router_id in sorted(self.outdated_routers):
                if not self.northbound_database.is_current():
                    break
                self.reconcile_router(router_id)
        # A router that has not been read would count as one without VMs.
        if not (self.is_active and self.northbound_database.is_current() and self.southbound.is_current()):
            if self.declarations.guests is not None:
                self.declarations.set_guests(None)
        elif self.outdated_ports or self.declarations.guests is None:
            self.update_guests()
            self.declarations.set_guests(dict(self.guests))

    def read_northbound_changes(self) -> None:
        changed_rows = self.northbound_database.take_changed_rows()
        changed = self.northbound.update_indexes(changed_rows)
        self.outdated_routers |= {router_id for router_id, dependencies in self.dependencies.items()
                                  if not dependencies.isdisjoint(changed)}
        for row_id, (table, previous_row) in changed_rows.items():
            # Any router with a row of the connector is read once, even if its setting is gone.
            row = self.northbound.tables[table].get(row_id) or previous_row or {}
            if router_id := parse_uuid(row.get("external_ids", {}).get(ROUTER_KEY, "")):
                self.outdated_routers.add(router_id)

    def read_southbound_changes(self) -> None:
        bindings = self.southbound.rows["Port_Binding"]
        for row_id, (table, previous_row) in self.southbound.take_changed_rows().items():
            if table != "Port_Binding":
                self.outdated_ports.update(self.ports)
                continue
            if previous_row and self.binding_ids.get(previous_row["logical_port"]) == row_id:
                del self.binding_ids[previous_row["logical_port"]]
                self.outdated_ports.add(previous_row["logical_port"])
            if row := bindings.get(row_id):
                self.binding_ids[row["logical_port"]] = row_id
                self.outdated_ports.add(row["logical_port"])

    def reconcile_router(self, router_id: uuid.UUID) -> None:
        self.outdated_routers.discard(router_id)
        self.retry_times.pop(router_id, None)
        self.northbound.dependencies = self.dependencies[router_id] = set()
        transit = Transit(self.northbound, router_id)
        changes, ports, warnings = self.plan_router(transit)
        self.set_router_ports(router_id, ports)
        if changes:
            try:
                self.northbound_database.commit_changes(changes)
            except CommandError as error:
                warnings.append(str(error))
                self.retry_times[router_id] = time.monotonic() + RETRY_DELAY_SECONDS
            self.read_northbound_changes()
        for warning in sorted(set(warnings) - self.warnings.get(router_id, set())):
            logging.warning("router %r: %s", transit.router["name"] if transit.router else str(router_id), warning)
        self.warnings[router_id] = set(warnings)
        if not changes and not (transit.router and transit.switch):
            del self.dependencies[router_id], self.warnings[router_id], self.router_ports[router_id]

    def plan_router(self, transit: Transit) -> tuple[Changes, dict[str, tuple[GuestPort, str]], list[str]]:
        """Also returns the value for `router_ports`, and the warnings."""
        if not (transit.router and transit.switch):
            return transit.plan_removal(), {}, []
        try:
            topology = TopologyReader(self.northbound, transit.router_id, transit.router).read_topology()
        except ValueError as error:
            return transit.plan_changes(None), {}, [f"keeps OVN's SNAT: {error}"]
        changes = transit.plan_changes(topology)
        gateway = transit.switch["external_ids"].get(GATEWAY_KEY, "")
        return changes, {port.name: (port, gateway) for port in topology.guest_ports}, topology.warnings

    def set_router_ports(self, router_id: uuid.UUID, ports: dict[str, tuple[GuestPort, str]]) -> None:
        for name, entry in self.router_ports.get(router_id, {}).items():
            if name not in ports and self.ports.get(name) == entry:
                del self.ports[name]
                self.outdated_ports.add(name)
        self.outdated_ports.update(name for name, entry in ports.items() if self.ports.get(name) != entry)
        self.ports |= ports
        self.router_ports[router_id] = ports

    def find_chassis(self, chassis_ids: list[uuid.UUID]) -> Chassis | None:
        tables = self.southbound.rows
        for row in filter(None, map(tables["Chassis"].get, chassis_ids)):
            encaps = filter(None, map(tables["Encap"].get, row["encaps"]))
            return Chassis(row["hostname"], tuple(sorted({encap["ip"] for encap in encaps})))
        return None

    def update_guests(self) -> None:
        for name in self.outdated_ports:
            self.guests.pop(self.vm_names.pop(name, ""), None)
        for name in self.outdated_ports & self.ports.keys():
            port, gateway = self.ports[name]
            vm_name = self.declarations.prefix + name
            if make_vm_name(vm_name) != vm_name:
                vm_name = self.declarations.prefix + get_port_id(port.row_id, name)
            binding = self.southbound.rows["Port_Binding"][self.binding_ids[name]] if name in self.binding_ids else {}
            if binding and binding["external_ids"].get(DEVICE_ID_KEY, "") != port.device_id:
                binding = {}  # One database is behind, so this is the chassis of another instance.
            self.vm_names[name] = vm_name
            self.guests[vm_name] = Guest(port.guest_id, gateway, port.addresses,
                                         self.find_chassis(binding.get("chassis", [])),
                                         self.find_chassis(binding.get("additional_chassis", [])))
        self.outdated_ports.clear()
