"""One pass over the host's guests."""

import contextlib
import json
import pathlib
import syslog
import time

from blocknat_connector.api import Api, Resource
from blocknat_connector.commands import CommandError, FailureLog
from blocknat_connector.libvirt.declarations import Declarations
from blocknat_connector.libvirt.guests import (LABEL_PREFIX, Guest, LabeledDevices, list_attached_labels, parse_domain,
                                               parse_guest)
from blocknat_connector.libvirt.migrations import Migrations
from blocknat_connector.libvirt.virsh import DEPARTED_STATES, TRANSITIONAL_STATES, query_state, run_virsh

VERIFICATION_INTERVAL_SECONDS = 600


class HostReconciler:
    """Makes the labels and the declarations of this host match its guests."""

    def __init__(self, api: Api, host_name: str, run_directory: pathlib.Path) -> None:
        self.run_directory = run_directory
        self.declarations = Declarations(api, host_name)
        self.migrations = Migrations(self.declarations)
        self.transitional_states: dict[str, str] = {}
        # The labels of running guests whose metadata has become invalid. They and their VMs stay as they are.
        self.retained_labels: set[str] = set()
        self.verified_guests: list[Guest] | None = None
        self.verification_deadline = 0.0
        self.failures = FailureLog(lambda message: syslog.syslog(syslog.LOG_WARNING, message))

    def reconcile_host(self) -> bool:
        """Returns whether the declarations needed no change."""
        self.failures.start_pass()
        with self.failures.catch_failure("the host"):
            # The devices are listed first, so a name that libvirt reuses meanwhile is not mistaken.
            devices = LabeledDevices()
            guests = self.list_guests(devices)
            self.update_labels(guests, devices)
            if (guests == self.verified_guests and time.monotonic() < self.verification_deadline
                    and not self.migrations.departing_domains):
                return True
            self.verified_guests = None
            declared, may_be_stale = self.declarations.api.list_vms(host=self.declarations.host_name)
            if self.update_declarations(guests, declared) and not may_be_stale:
                self.verified_guests = guests
                self.verification_deadline = time.monotonic() + VERIFICATION_INTERVAL_SECONDS
                return True
        return False

    def list_guests(self, devices: LabeledDevices) -> list[Guest]:
        guests = []
        retained_labels = set()
        self.transitional_states = {}
        for uuid in sorted(run_virsh("list", "--uuid").split()):
            state = query_state(uuid)
            if state in TRANSITIONAL_STATES:
                self.transitional_states[uuid] = state
            domain = parse_domain(run_virsh("dumpxml", "--domain", uuid))
            if state.startswith(DEPARTED_STATES):
                continue
            with self.failures.catch_failure(f"guest={domain.findtext('name')}"):
                try:
                    if guest := parse_guest(domain, state, devices):
                        guests.append(guest)
                except ValueError:
                    retained_labels |= list_attached_labels(domain, devices)
                    raise
        if retained_labels != self.retained_labels:
            self.retained_labels, self.verified_guests = retained_labels, None
        return guests

    def has_guest_left_transition(self) -> bool:
        try:
            return any(query_state(uuid) != state for uuid, state in self.transitional_states.items())
        except CommandError:
            return True

    def update_labels(self, guests: list[Guest], devices: LabeledDevices) -> None:
        for label, device in devices.labels.items() - {(guest.label, guest.device) for guest in guests}:
            if label not in self.retained_labels:
                with self.failures.catch_failure(f"device={device}"):
                    devices.remove_label(label)
        for guest in guests:
            with self.failures.catch_failure(f"guest={guest.name}"):
                devices.add_label(guest.label, guest.device)

    def update_declarations(self, guests: list[Guest], declared: list[Resource]) -> bool:
        """Returns whether they were right already."""
        by_label = self.track_declarations(guests, declared)
        current_vms = {guest: by_label.get(guest.label) for guest in guests}
        kept_vms = [*current_vms.values(), *self.update_migrations(current_vms, declared)]
        # A suspended VM stays declared, so that a restart of its guest does not end the suspension.
        stale_vms = [vm for vm in declared if vm not in kept_vms and not vm["status"].get("suspended")
                     and vm["interface"] not in self.retained_labels and vm["interface"].startswith(LABEL_PREFIX)]
        for vm in stale_vms:
            with self.failures.catch_failure(f"vm={vm['name']}"):
                self.declarations.delete_vm(vm)
        needs_guest_id = time.monotonic() >= self.declarations.guest_id_retry_time
        outdated_vms = {guest: vm for guest, vm in current_vms.items() if guest.state not in TRANSITIONAL_STATES
                        and not (vm and guest.is_declared_by(vm, needs_guest_id))}
        for guest, current in outdated_vms.items():
            with self.failures.catch_failure(f"guest={guest.name}"):
                if current:
                    self.declarations.apply_vm(guest, current["name"], current)
                # A guest that has migrated since its state was read must not get its VM back.
                elif query_state(guest.uuid) == guest.state:
                    self.declarations.create_vm(guest)
        return not stale_vms and not outdated_vms and not self.migrations.is_pending

    def update_migrations(self, current_vms: dict[Guest, Resource | None], declared: list[Resource]) -> list[Resource]:
        """Returns the VMs that are leaving this host."""
        self.migrations.start_scan(list(current_vms), declared)
        guests_by_name = {vm["name"]: guest for guest, vm in current_vms.items() if vm}
        migrating_vms = []
        for vm in declared:
            with self.failures.catch_failure(f"the migration of vm={vm['name']}"):
                if self.migrations.update_consent(vm, guests_by_name.get(vm["name"])):
                    migrating_vms.append(vm)
        for guest in (guest for guest, vm in current_vms.items() if not vm):
            with self.failures.catch_failure(f"the migration of guest={guest.name}"):
                self.migrations.announce_arrival(guest)
        return migrating_vms

    def track_declarations(self, guests: list[Guest], declared: list[Resource]) -> dict[str, Resource]:
        """Returns each guest's VM by its label, also if someone else has changed the VM's interface."""
        path = self.run_directory / "declarations.json"
        try:
            identities = json.loads(path.read_text())
        except (OSError, ValueError):
            identities = {}
        labels = {guest.label for guest in guests}
        vms = {label: vm for label in labels for vm in declared
               if identities.get(label) == [vm["name"], vm["uid"]] and vm["interface"] not in labels}
        vms |= {vm["interface"]: vm for vm in declared if vm["interface"] in labels}
        with contextlib.suppress(OSError):  # A changed VM then stays as it is.
            staging_path = path.with_suffix(".tmp")
            staging_path.write_text(json.dumps({label: [vm["name"], vm["uid"]] for label, vm in vms.items()}))
            staging_path.replace(path)
        return vms
