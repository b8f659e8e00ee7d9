"""Names and declares the VMs of libvirt's guests."""

import re
import time

from blocknat_connector.api import MAX_NAME_LENGTH, Api, Resource, get_preconditions, make_deletion, make_vm_name
from blocknat_connector.commands import CommandError
from blocknat_connector.libvirt.guests import Guest

GUEST_ID_RETRY_INTERVAL_SECONDS = 600
NAME_RELEASE_TIMEOUT_SECONDS = 5


def get_name_prefix(domain_name: str, label: str) -> str:
    """Returns the start of every name that any host tries for a domain."""
    return make_vm_name(domain_name)[:MAX_NAME_LENGTH - len(label) - 1]


def list_vm_names(domain_name: str, host_name: str, label: str) -> list[str]:
    """Returns the names that a host tries for a domain, in order."""
    name = make_vm_name(domain_name)
    names = [name, f"{name}.{host_name}", f"{get_name_prefix(domain_name, label)}.{label}"]
    return [candidate for candidate in names if len(candidate) <= MAX_NAME_LENGTH]


class Declarations:
    """This host's VM resources in the control plane."""

    def __init__(self, api: Api, host_name: str) -> None:
        self.api = api
        self.host_name = host_name
        self.conflict_times: dict[str, float] = {}
        # Until this time, the region counts as one that rejects `guest_id` during its upgrade.
        self.guest_id_retry_time = 0.0

    def is_waiting_for_name(self) -> bool:
        return any(time.monotonic() - conflict_time < NAME_RELEASE_TIMEOUT_SECONDS
                   for conflict_time in self.conflict_times.values())

    def delete_vm(self, vm: Resource) -> None:
        self.api.apply_manifest({"delete": [make_deletion(vm)]})

    def apply_vm(self, guest: Guest, name: str, current: Resource | None) -> None:
        vm = {"name": name, "host": self.host_name, "interface": guest.label, "gateway": guest.gateway,
              "address": guest.address, "next_hop": guest.next_hop, **get_preconditions(current)}
        try:
            self.api.apply_manifest({"vms": [vm | {"guest_id": guest.label}]})
        except CommandError as error:
            if not re.search(r"feature guest_ids|unknown key .guest_id", str(error)) or "guest_id" in (current or {}):
                raise
            self.guest_id_retry_time = time.monotonic() + GUEST_ID_RETRY_INTERVAL_SECONDS
            self.api.apply_manifest({"vms": [vm]})

    def find_suspended_vm(self, guest: Guest) -> Resource | None:
        """Returns a suspended VM with the guest's gateway and address. The API checks this for a `hypervisor`."""
        try:
            vms, _ = self.api.list_vms(gateway=guest.gateway)
        except CommandError as error:
            if "not found" not in str(error):
                raise
            return None
        return next((vm for vm in vms if vm["status"].get("suspended") and vm["address"] == guest.address), None)

    def claim_vm(self, command: str, guest: Guest) -> bool:
        """Announces or completes the migration of `guest` to this host. Returns False without its source's consent."""
        try:
            vms, _ = self.api.list_vms(guest_id=guest.label, prefix=get_name_prefix(guest.name, guest.label))
        except CommandError as error:
            if "unknown query parameter" not in str(error):  # A controller of release 0.2.0 has no migration.
                raise
            return False
        return any(self.api.run_migration_step(command, vm["name"], host=self.host_name, interface=guest.label,
                                               guest_id=guest.label) for vm in vms)

    def create_vm(self, guest: Guest) -> None:
        """Uses the domain's name, or NAME.HOST if another VM has that."""
        if suspended_vm := self.find_suspended_vm(guest):
            if suspended_vm["interface"] != guest.label:
                raise CommandError(f"vm {suspended_vm['name']} has the address {guest.address} and is suspended")
            self.apply_vm(guest, suspended_vm["name"], suspended_vm)
            return
        name, *other_names = list_vm_names(guest.name, self.host_name, guest.label)
        if (guest.state != "running (booted)" and self.claim_vm("migrate", guest)) or self.try_name(guest, name):
            self.conflict_times.pop(guest.label, None)
            return
        conflict_duration = time.monotonic() - self.conflict_times.setdefault(guest.label, time.monotonic())
        if guest.state in ("running (migrated)", "running (post-copy)") and (
                conflict_duration < NAME_RELEASE_TIMEOUT_SECONDS):
            return
        del self.conflict_times[guest.label]
        any(self.try_name(guest, other_name) for other_name in other_names)

    def try_name(self, guest: Guest, name: str) -> bool:
        """Returns False if `name` is another guest's. Only an orchestrator's credential can see or move such a VM."""
        current = self.api.find_vm(name)
        if current and current["interface"] != guest.label:
            return False
        try:
            self.apply_vm(guest, name, current)
        except CommandError as error:
            if "is declared on host" not in str(error):
                raise
            return False
        return True
