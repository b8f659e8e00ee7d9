"""Moves a VM with its flows when its guest migrates.

libvirt runs no hook on the source of a live migration, or at its switchover. The source's process learns of one from
libvirt's events and allows it. The destination's announces it, and completes it when the guest runs.
"""

import time

from blocknat_connector.api import Resource
from blocknat_connector.libvirt.declarations import Declarations
from blocknat_connector.libvirt.guests import LABEL_PREFIX, Guest
from blocknat_connector.libvirt.virsh import TRANSITIONAL_STATES, is_staying

# The time in which a migration's destination normally takes over the VM, and in which its source otherwise deletes it.
TAKEOVER_TIMEOUT_SECONDS = 3


class Migrations:
    """The consent of this host to the migrations of its guests, and its announcements of those that arrive."""

    def __init__(self, declarations: Declarations) -> None:
        self.declarations = declarations
        # The domains whose memory libvirt has been copying, and by VM name, when a guest was found gone.
        self.departing_domains: set[str] = set()
        self.departure_times: dict[str, float] = {}
        # By label. A VM's name does not tell its domain, because another host may have chosen it.
        self.domain_names: dict[str, str] = {}
        self.announced_labels: set[str] = set()
        self.is_pending = False

    def list_domains(self, vm: Resource) -> set[str]:
        return self.departing_domains & {self.domain_names.get(vm["interface"], "")}

    def start_scan(self, guests: list[Guest], declared: list[Resource]) -> None:
        self.is_pending = False
        self.domain_names = {vm["interface"]: self.domain_names[vm["interface"]] for vm in declared
                             if vm["interface"] in self.domain_names} | {guest.label: guest.name for guest in guests}
        self.departing_domains = {domain for vm in declared for domain in self.list_domains(vm)}
        self.announced_labels &= {guest.label for guest in guests if guest.state in TRANSITIONAL_STATES}
        self.departure_times = {vm["name"]: self.departure_times[vm["name"]] for vm in declared
                                if vm["name"] in self.departure_times}

    def is_takeover_expected(self, name: str) -> bool:
        return time.monotonic() - self.departure_times.setdefault(name, time.monotonic()) < TAKEOVER_TIMEOUT_SECONDS

    def update_consent(self, vm: Resource, guest: Guest | None) -> bool:
        """Returns whether `vm` must stay declared for a migration. `guest` is None once that has left."""
        name, is_allowed, domains = vm["name"], vm["status"].get("allows_migration"), self.list_domains(vm)
        if not vm["interface"].startswith(LABEL_PREFIX) or not (domains or is_allowed):
            return False
        if guest and is_staying(guest.uuid):
            self.departure_times.pop(name, None)
            if is_allowed:
                self.declarations.api.run_migration_step("cancel-migration", name)
        elif (guest or self.is_takeover_expected(name)) and (
                is_allowed or self.declarations.api.run_migration_step("allow-migration", name)):
            self.is_pending = True
            return True
        self.departing_domains -= domains
        return False

    def announce_arrival(self, guest: Guest) -> None:
        if guest.state == "paused (migrating)" and guest.label not in self.announced_labels:
            if self.declarations.claim_vm("announce-migration", guest):
                self.announced_labels.add(guest.label)
            else:
                self.is_pending = True
