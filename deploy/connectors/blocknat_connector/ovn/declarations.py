"""Keeps the connector's VM resources equal to OVN's ports."""

import dataclasses
import logging
import pathlib
import threading
import time
from collections.abc import Callable

from blocknat_connector.api import Api, Resource
from blocknat_connector.commands import FailureLog

VERIFICATION_INTERVAL_SECONDS = 60
MIN_RETRY_DELAY_SECONDS = 0.2
MAX_RETRY_DELAY_SECONDS = 10
# For more changed VMs than this, one list is faster than a request for each.
MAX_SINGLE_READ_COUNT = 4


@dataclasses.dataclass(frozen=True)
class Chassis:
    hostname: str
    addresses: tuple[str, ...]


@dataclasses.dataclass(frozen=True)
class Guest:
    guest_id: str
    gateway: str
    addresses: tuple[str, ...]
    # None while the port is not bound, as during a reboot. Its VM then stays where it is.
    chassis: Chassis | None
    # Where a live migration has prepared the port.
    destination: Chassis | None


def parse_port_id(guest_id: str) -> str:
    return guest_id.partition(".")[0]


class Declarations:
    """Calls the API on its own thread, so that an outage of the controllers does not delay the changes in OVN."""

    def __init__(self, api: Api, prefix: str, stamp_path: pathlib.Path) -> None:
        self.api = api
        self.prefix = prefix
        # Marks this deployment's VMs, also if another's prefix starts with its own. No device has this name.
        self.interface = f"{prefix}logical-port"
        self.stamp_path = stamp_path
        self.failures = FailureLog(logging.warning)
        self.has_new_guests = threading.Event()
        self.guests: dict[str, Guest] | None = None
        self.list_port_ids: Callable[[], set[str]] = set
        self.host_names: set[str] = set()
        self.hosts_by_address: dict[str, str] = {}
        self.gateway_names: set[str] | None = None

    def set_guests(self, guests: dict[str, Guest] | None) -> None:
        """`guests` has every VM by name. None stops all changes, while OVN's state is unknown or another's to apply."""
        self.guests = guests
        self.has_new_guests.set()

    def reconcile_forever(self, list_port_ids: Callable[[], set[str]]) -> None:
        """`list_port_ids` returns those of all of OVN's ports, with or without a gateway."""
        self.list_port_ids = list_port_ids
        previous_guests: dict[str, Guest] | None = None
        verification_time, retry_delay = 0.0, MIN_RETRY_DELAY_SECONDS
        while True:
            self.has_new_guests.wait(None if self.guests is None else max(0, verification_time - time.monotonic()))
            self.has_new_guests.clear()
            if (guests := self.guests) is None:
                previous_guests = None
                continue
            names = None
            if previous_guests is not None and time.monotonic() < verification_time:
                names = {name for name in guests.keys() | previous_guests.keys()
                         if guests.get(name) is not previous_guests.get(name)
                         and guests.get(name) != previous_guests.get(name)}
            previous_guests = guests
            if names is None or len(names) > MAX_SINGLE_READ_COUNT:
                self.reconcile_all(guests)
                retry_delay = (min(2 * retry_delay, MAX_RETRY_DELAY_SECONDS) if self.failures.messages
                               else MIN_RETRY_DELAY_SECONDS)
                verification_time = time.monotonic() + (
                    retry_delay if self.failures.messages else VERIFICATION_INTERVAL_SECONDS)
            elif names and not self.reconcile_names(guests, names):
                verification_time = 0

    def reconcile_all(self, guests: dict[str, Guest]) -> None:
        self.failures.start_pass()
        with self.failures.catch_failure("the list of VMs"):
            hosts = self.api.list_resources("hosts")
            self.host_names = {host["name"] for host in hosts}
            self.hosts_by_address = {host["underlay"].partition(":")[0]: host["name"] for host in hosts}
            self.gateway_names = {gateway["name"] for gateway in self.api.list_resources("gateways")}
            vms = {vm["name"]: vm for vm in self.api.list_resources("vms") if vm["name"].startswith(self.prefix)}
            self.update_vms(guests, vms, self.failures)
        with self.failures.catch_failure("the certificate"):
            self.api.renew_certificate(self.stamp_path)

    def reconcile_names(self, guests: dict[str, Guest], names: set[str]) -> bool:
        """Returns False after a failure, which `reconcile_all` then retries and logs."""
        failures = FailureLog(logging.debug)
        with failures.catch_failure("the VMs"):
            vms = {name: vm for name in names if (vm := self.api.find_vm(name))}
            self.update_vms({name: guests[name] for name in names & guests.keys()}, vms, failures)
        return not failures.messages

    def find_host(self, chassis: Chassis) -> str:
        for name in (chassis.hostname, chassis.hostname.partition(".")[0],
                     *map(self.hosts_by_address.get, chassis.addresses)):
            if name and name in self.host_names:
                return name
        raise ValueError(f"no host has the name {chassis.hostname!r} or the address {' or '.join(chassis.addresses)}")

    def update_vms(self, guests: dict[str, Guest], vms: dict[str, Resource], failures: FailureLog) -> None:
        stale_vms = [vm for name, vm in vms.items() if vm["interface"] == self.interface and (
            name not in guests or parse_port_id(vm.get("guest_id", "")) != parse_port_id(guests[name].guest_id))]
        if any(vm["status"].get("suspended") for vm in stale_vms):
            # A tenant must not end a suspension by detaching the port or its subnet for a moment.
            port_ids = self.list_port_ids()
            stale_vms = [vm for vm in stale_vms if not (
                vm["status"].get("suspended") and parse_port_id(vm.get("guest_id", "")) in port_ids)]
        causes = self.api.delete_vms(stale_vms)
        for vm in stale_vms:
            if vm["name"] not in causes:
                logging.info("deleted vm=%s", vms.pop(vm["name"])["name"])
        changed_vms = {}
        for name in guests.keys() - causes.keys():
            try:
                if changed_vm := self.plan_vm(name, guests[name], vms.get(name)):
                    changed_vms[name] = changed_vm
            except ValueError as error:  # Many VMs share such a cause.
                failures.add_failure("a VM", error)
        causes |= self.api.apply_vms(list(changed_vms.values()))
        for name, vm in changed_vms.items():
            if name not in causes:
                logging.info("declared vm=%s gateway=%s host=%s", name, vm["gateway"], vm["host"])
        for name, cause in causes.items():
            failures.add_failure(f"vm={name}", cause)
        for name, guest in guests.items():
            if (vm := vms.get(name) or changed_vms.get(name) or {}) and vm["interface"] == self.interface and (
                    guest.destination or vm.get("status", {}).get("moves")):
                with failures.catch_failure(f"the migration of vm={name}"):
                    self.update_announcement(vm | changed_vms.get(name, {}), guest)

    def plan_vm(self, name: str, guest: Guest, current: Resource | None) -> Resource | None:
        """Returns the VM to apply, if any. It has the preconditions of `current`, and the operator's other keys."""
        if current and current["interface"] != self.interface:
            raise ValueError(f"the name {name} belongs to a VM that someone else has declared")
        if self.gateway_names is not None and guest.gateway not in self.gateway_names:
            raise ValueError(f"the gateway {guest.gateway!r} does not exist")
        host = self.find_host(guest.chassis) if guest.chassis else current["host"] if current else None
        if host is None:
            return None
        prefixes = {f"{address}/32" for address in guest.addresses[1:]}
        if current and (current["gateway"], current["host"], current["address"], current.get("guest_id"), prefixes) == (
                guest.gateway, host, guest.addresses[0], guest.guest_id,
                {prefix if "/" in prefix else f"{prefix}/32" for prefix in current.get("additional_prefixes", [])}):
            return None
        # A new host with the same guest_id migrates the flows.
        return {**{key: value for key, value in (current or {}).items() if key != "status"},
                "name": name, "gateway": guest.gateway, "host": host, "address": guest.addresses[0],
                "additional_prefixes": sorted(prefixes), "interface": self.interface, "guest_id": guest.guest_id}

    def update_announcement(self, vm: Resource, guest: Guest) -> None:
        announced_hosts = {move["destination"] for move in vm.get("status", {}).get("moves", [])
                           if move["phase"] in ("announced", "switched")} - {vm["host"]}
        if guest.destination:
            host = self.find_host(guest.destination)
            if host not in announced_hosts | {vm["host"]} and self.api.run_migration_step(
                    "announce-migration", vm["name"], host=host, guest_id=guest.guest_id):
                logging.info("announced the migration of vm=%s to host=%s", vm["name"], host)
        elif announced_hosts and guest.chassis:
            self.api.run_migration_step("cancel-migration", vm["name"])
