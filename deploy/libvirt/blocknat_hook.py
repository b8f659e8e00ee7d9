#!/usr/bin/python3
"""libvirt hook that declares this host's guests to blocknat while they run. See docs/vm-attachment.md.

libvirt gives out vnetN names in the order of creation, so the hook derives a `guest_id` from each guest's UUID, and
labels the guest's device with it. libvirt waits for its hooks, must not be called from them, and runs none for a
hot-plugged NIC. Each call therefore starts a background process, which replaces the previous one and keeps all of the
host's declarations equal to its running guests.

libvirt runs no hook on the source of a live migration, or at its switchover. The source's process learns of one from
libvirt's events and allows it. The destination's announces it, and completes it when the guest runs.
"""

import configparser
import contextlib
import dataclasses
import fcntl
import hashlib
import ipaddress
import json
import os
import pathlib
import re
import select
import socket
import subprocess
import sys
import syslog
import time
from collections.abc import Iterator
from typing import Any
from xml.etree import ElementTree

CONFIG_PATH = os.environ.get("BLOCKNAT_HOOK_CONFIG", "/etc/blocknat/libvirt-hook.conf")
# The driver that runs this hook. `uri_default` in libvirt.conf may select another for virsh.
LIBVIRT_URI = "qemu:///system"
METADATA_PATH = "metadata/{urn:blocknat:libvirt:1}nat"
LABEL_PREFIX = "bn-"
# A label is the VM's `guest_id` and its `interface`. The device has it as an alternative name twice: with this prefix,
# as `blocknat attach` sets it, and without, for a region that lacks the feature guest_ids.
GUEST_ID_PREFIX = "blocknat-guest."
DEFAULT_NEXT_HOP = "169.254.1.1"
MAX_NAME_LENGTH = 63
RTMGRP_LINK = 1
# In these states the guest may run on another host, so its declaration is neither created nor deleted.
TRANSITIONAL_STATES = ("paused (starting up)", "paused (migrating)")
DEPARTED_STATES = ("paused (post-copy)", "paused (post-copy failed)", "shut off")
POLL_INTERVAL_SECONDS = 0.2
MAX_RETRY_DELAY_SECONDS = 10
MAX_SCAN_INTERVAL_SECONDS = 60
VERIFICATION_INTERVAL_SECONDS = 600
RENEWAL_INTERVAL_SECONDS = 24 * 3600
# The time in which a migration's destination normally takes over the VM, and in which its source otherwise deletes it.
TAKEOVER_TIMEOUT_SECONDS = 3
NAME_RELEASE_TIMEOUT_SECONDS = 5
MIGRATION_RETRY_DELAY_SECONDS = 0.4
# The reasons for which the API refuses a migration that a plain declaration can replace.
MIGRATION_REFUSALS = re.compile(
    "may not migrate|not found|unknown path|feature migration|is not connected|is suspended|guest_id: it is not")

Resource = dict[str, Any]


class CommandError(Exception):
    """A command failed; a later attempt may succeed."""


def build_environment() -> dict[str, str]:
    return {**os.environ, "LC_ALL": "C", "LIBVIRT_DEFAULT_URI": LIBVIRT_URI}


def run_process(arguments: list[str], input_text: str = "", timeout: float = 60) -> subprocess.CompletedProcess[str]:
    try:
        result = subprocess.run(arguments, input=input_text, capture_output=True, text=True, timeout=timeout,
                                env=build_environment())
    except (subprocess.TimeoutExpired, OSError) as error:
        raise CommandError(str(error)) from error
    if result.returncode != 0:
        raise CommandError(result.stderr.strip())
    return result


def run_command(arguments: list[str], input_text: str = "", timeout: float = 60) -> str:
    return run_process(arguments, input_text, timeout).stdout


class Config:
    def __init__(self) -> None:
        config = configparser.ConfigParser(interpolation=None)
        config.read(CONFIG_PATH, encoding="utf-8-sig")
        self.host_name = config.get("hook", "host", fallback=socket.gethostname())
        self.run_directory = pathlib.Path(config.get("hook", "lock_directory", fallback="/run/blocknat-libvirt"))
        self.context_path = config.get("hook", "context", fallback="")
        self.cli = ["blocknat", "--context", self.context_path] if self.context_path else ["blocknat"]


class Devices:
    """The host's network devices at one time. They are changed by index, which is not reused as names are."""

    def __init__(self) -> None:
        links = json.loads(run_command(["ip", "-json", "link", "show"], timeout=10))
        self.indexes: dict[str, int] = {link["ifname"]: link["ifindex"] for link in links}
        self.alternative_names: dict[str, str] = {name: link["ifname"] for link in links
                                                  for name in link.get("altnames", [])}

    @property
    def labels(self) -> dict[str, str]:
        return {name: device for name, device in self.alternative_names.items() if name.startswith(LABEL_PREFIX)}

    def add_label(self, label: str, device: str) -> None:
        for name in label, GUEST_ID_PREFIX + label:
            if device in self.indexes and self.alternative_names.get(name) != device:
                self.change_name("add", name, device)
                self.alternative_names[name] = device

    def change_name(self, operation: str, name: str, device: str) -> None:
        run_command(["ip", "link", "property", operation, "dev", f"if{self.indexes[device]}", "altname", name],
                    timeout=10)

    def prevent_flooding(self, device: str, address: str) -> None:
        """Adds the entry that keeps a bridge from flooding the frames to the gateway of the VM with `address`."""
        ports = json.loads(run_command(["ip", "-json", "link", "show", "type", "bridge_slave"], timeout=10))
        if device in self.indexes and any(port.get("ifindex") == self.indexes[device] for port in ports):
            mac_address = f"02:62:{ipaddress.IPv4Address(address).packed.hex(':')}"
            run_command(["bridge", "fdb", "replace", mac_address, "dev", f"if{self.indexes[device]}", "master",
                         "permanent"], timeout=10)

    def remove_label(self, label: str) -> None:
        for name in GUEST_ID_PREFIX + label, label:
            if name in self.alternative_names:
                self.change_name("del", name, self.alternative_names.pop(name))


@dataclasses.dataclass(frozen=True)
class Guest:
    name: str
    device: str
    label: str
    gateway: str
    address: str
    next_hop: str
    state: str
    uuid: str = ""

    def is_declared_by(self, vm: Resource, needs_guest_id: bool) -> bool:
        """A hypervisor may not change a suspended VM, so that needs no `guest_id`."""
        default_guest_id = None if needs_guest_id and not vm["status"].get("suspended") else self.label
        return not vm.get("additional_prefixes") and (
            vm["gateway"], vm["address"], vm.get("next_hop", DEFAULT_NEXT_HOP), vm["interface"],
            vm.get("guest_id", default_guest_id)) == (self.gateway, self.address, self.next_hop, self.label, self.label)


def list_nics(domain: ElementTree.Element) -> dict[str, str]:
    """Returns the domain's host devices by guest MAC address."""
    return {mac.attrib["address"].lower(): target.attrib["dev"] for interface in domain.iterfind("devices/interface")
            for target in interface.iterfind("target[@dev]") for mac in interface.iterfind("mac")}


def list_labeled_nics(domain: ElementTree.Element) -> dict[str, tuple[str, str]]:
    """Returns the MAC address and the host device of each NIC, by the label that it has if it is selected."""
    identity = domain.findtext("uuid", domain.findtext("name", ""))
    return {LABEL_PREFIX + hashlib.sha256(f"{identity} {mac}".encode()).hexdigest()[:12]: (mac, device)
            for mac, device in list_nics(domain).items()}


def list_attached_labels(domain: ElementTree.Element, devices: Devices) -> set[str]:
    return {label for label, (_, device) in list_labeled_nics(domain).items() if devices.labels.get(label) == device}


def parse_guest(domain: ElementTree.Element, state: str, devices: Devices) -> Guest | None:
    """Returns None if the domain has no blocknat metadata, or runs without the selected NIC."""
    metadata = domain.find(METADATA_PATH)
    if metadata is None:
        return None
    name = domain.findtext("name", "")
    fields = dict(metadata.attrib)
    selected_mac = fields.pop("mac", "").lower()
    if not {"gateway", "address"} <= fields.keys() <= {"gateway", "address", "next_hop"}:
        raise ValueError(f"<nat> takes gateway, address and optionally next_hop and mac; found {sorted(fields)}")
    nics = {label: device for label, (mac, device) in list_labeled_nics(domain).items() if selected_mac in ("", mac)}
    if not nics and list_attached_labels(domain, devices):
        raise ValueError(f"<nat> has mac={selected_mac}, which no interface has")
    # A second NIC that is plugged in later does not displace the first.
    nics = {label: device for label, device in nics.items() if devices.labels.get(label) == device} or nics
    if len(nics) > 1:
        raise ValueError(f"<nat> needs mac to select one of {len(nics)} interfaces")
    for label, device in nics.items():
        return Guest(name, device, label, fields["gateway"], fields["address"],
                     fields.get("next_hop", DEFAULT_NEXT_HOP), state, domain.findtext("uuid", name))
    return None


def make_vm_name(domain_name: str) -> str:
    """Replaces the characters that a VM's name cannot have."""
    return re.sub(r"[^A-Za-z0-9._-]", "-", domain_name).lstrip("._-")[:MAX_NAME_LENGTH] or "guest"


def list_vm_names(domain_name: str, host_name: str, label: str) -> list[str]:
    """Returns the names that a host tries for a domain, in order."""
    name = make_vm_name(domain_name)
    names = [name, f"{name}.{host_name}", f"{name[:MAX_NAME_LENGTH - len(label) - 1]}.{label}"]
    return [candidate for candidate in names if len(candidate) <= MAX_NAME_LENGTH]


def query_state(uuid: str) -> str:
    return run_command(["virsh", "domstate", "--reason", "--domain", uuid]).strip()


def is_staying(uuid: str) -> bool:
    """Returns whether the guest runs here and is not being migrated. The state is read last, after any switchover."""
    return ("Outgoing migration" not in run_command(["virsh", "domjobinfo", "--domain", uuid])
            and query_state(uuid).startswith(("running", "paused (user)")))


class MigrationEvents:
    """Collects the names of the domains whose memory libvirt copies."""

    def __init__(self) -> None:
        self.process: subprocess.Popen[bytes] | None = None
        self.unread = b""

    def start_listening(self) -> None:
        if self.process is None or self.process.poll() is not None:
            self.close()
            with contextlib.suppress(OSError):
                self.process = subprocess.Popen(
                    ["setpriv", "--pdeathsig", "TERM", "virsh", "event", "--loop", "--event", "migration-iteration"],
                    stdout=subprocess.PIPE, env=build_environment())

    def take_names(self) -> set[str]:
        while (self.process and self.process.stdout and select.select([self.process.stdout], [], [], 0)[0]
               and (output := os.read(self.process.stdout.fileno(), 65536))):
            self.unread += output
        lines, _, self.unread = self.unread.rpartition(b"\n")
        return set(re.findall(r"for domain '?(.+?)'?: iteration", lines.decode(errors="replace")))

    def close(self) -> None:
        if self.process:
            self.process.kill()
            self.process.communicate()
            self.process = None


class Declarations:
    """This host's VM resources in the control plane."""

    def __init__(self, config: Config) -> None:
        self.config = config
        self.conflict_times: dict[str, float] = {}
        # Until this time, the region counts as one that rejects `guest_id` during its upgrade.
        self.guest_id_retry_time = 0.0

    def list_vms(self) -> tuple[list[Resource], bool]:
        """Also returns whether the list may be stale, which the CLI reports as a warning."""
        result = run_process([*self.config.cli, "-o", "json", "get", "vms", f"--host={self.config.host_name}"])
        return json.loads(result.stdout)["vms"], bool(result.stderr)

    def is_waiting_for_name(self) -> bool:
        return any(time.monotonic() - conflict_time < NAME_RELEASE_TIMEOUT_SECONDS
                   for conflict_time in self.conflict_times.values())

    def delete_vm(self, vm: Resource) -> None:
        run_command([*self.config.cli, "delete", "--yes", f"--uid={vm['uid']}", f"--generation={vm['generation']}",
                     "vms", "--", vm["name"]])

    def apply_vm(self, guest: Guest, name: str, current: Resource | None) -> None:
        vm = {"name": name, "host": self.config.host_name, "interface": guest.label, "gateway": guest.gateway,
              "address": guest.address, "next_hop": guest.next_hop}
        preconditions = {key: current[key] for key in ("uid", "generation")} if current else {}
        command = [*self.config.cli, "apply", "--yes", "-f", "-"]
        try:
            run_command(command, json.dumps({"vms": [vm | preconditions | {"guest_id": guest.label}]}))
        except CommandError as error:
            if not re.search(r"feature guest_ids|unknown key .guest_id", str(error)) or "guest_id" in (current or {}):
                raise
            self.guest_id_retry_time = time.monotonic() + VERIFICATION_INTERVAL_SECONDS
            run_command(command, json.dumps({"vms": [vm | preconditions]}))

    def find_suspended_vm(self, guest: Guest) -> Resource | None:
        """Returns a suspended VM with the guest's gateway and address. The API checks this for a `hypervisor`."""
        try:
            output = run_command([*self.config.cli, "-o", "json", "get", "vms", f"--gateway={guest.gateway}"])
        except CommandError as error:
            if "not found" not in str(error):
                raise
            return None
        return next((vm for vm in json.loads(output)["vms"]
                     if vm["status"].get("suspended") and vm["address"] == guest.address), None)

    def run_migration_step(self, command: str, name: str, *options: str) -> bool:
        """Returns False if the API refuses it."""
        try:
            run_command([*self.config.cli, "vm", command, *options, "--", name])
        except CommandError as error:
            if not MIGRATION_REFUSALS.search(str(error)):
                raise
            return False
        return True

    def claim_vm(self, command: str, guest: Guest) -> bool:
        """Announces or completes the migration of `guest` to this host. Returns False without its source's consent."""
        options = f"--host={self.config.host_name}", f"--interface={guest.label}", f"--guest-id={guest.label}"
        return any(self.run_migration_step(command, name, *options)
                   for name in list_vm_names(guest.name, self.config.host_name, guest.label))

    def create_vm(self, guest: Guest) -> None:
        """Uses the domain's name, or NAME.HOST if another VM has that."""
        if suspended_vm := self.find_suspended_vm(guest):
            if suspended_vm["interface"] != guest.label:
                raise CommandError(f"vm {suspended_vm['name']} has the address {guest.address} and is suspended")
            self.apply_vm(guest, suspended_vm["name"], suspended_vm)
            return
        name, *other_names = list_vm_names(guest.name, self.config.host_name, guest.label)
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
        try:
            current = json.loads(run_command([*self.config.cli, "-o", "json", "get", "vms", "--", name]))
        except CommandError as error:
            if "not found" not in str(error):
                raise
            current = None
        if current and current["interface"] != guest.label:
            return False
        try:
            self.apply_vm(guest, name, current)
        except CommandError as error:
            if "is declared on host" not in str(error):
                raise
            return False
        return True


class Migrations:
    """The consent of this host to the migrations of its guests, and its announcements of those that arrive."""

    def __init__(self, declarations: Declarations) -> None:
        self.declarations = declarations
        # The domains whose memory libvirt has been copying, and by VM name, when a guest was found gone.
        self.departing_domains: set[str] = set()
        self.departure_times: dict[str, float] = {}
        self.announced_labels: set[str] = set()
        self.is_pending = False

    def list_domains(self, vm: Resource) -> set[str]:
        return {domain for domain in self.departing_domains
                if vm["name"] in list_vm_names(domain, vm["host"], vm["interface"])}

    def start_scan(self, guests: list[Guest], declared: list[Resource]) -> None:
        self.is_pending = False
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
                self.declarations.run_migration_step("cancel-migration", name)
        elif (guest or self.is_takeover_expected(name)) and (
                is_allowed or self.declarations.run_migration_step("allow-migration", name)):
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


class HostReconciler:
    """Makes the labels and the declarations of this host match its guests."""

    def __init__(self, config: Config) -> None:
        self.config = config
        self.declarations = Declarations(config)
        self.migrations = Migrations(self.declarations)
        self.transitional_states: dict[str, str] = {}
        # The labels of running guests whose metadata has become invalid. They and their VMs stay as they are.
        self.retained_labels: set[str] = set()
        self.verified_guests: list[Guest] | None = None
        self.verification_deadline = 0.0
        self.errors: set[str] = set()
        self.logged_errors: set[str] = set()

    def reconcile_host(self) -> bool:
        """Returns whether the declarations needed no change."""
        self.logged_errors, self.errors = self.errors, set()
        with self.log_failure("the host"):
            # The devices are listed first, so a name that libvirt reuses meanwhile is not mistaken.
            devices = Devices()
            guests = self.list_guests(devices)
            self.update_labels(guests, devices)
            if (guests == self.verified_guests and time.monotonic() < self.verification_deadline
                    and not self.migrations.departing_domains):
                return True
            self.verified_guests = None
            declared, may_be_stale = self.declarations.list_vms()
            if self.update_declarations(guests, declared) and not may_be_stale:
                self.verified_guests = guests
                self.verification_deadline = time.monotonic() + VERIFICATION_INTERVAL_SECONDS
                return True
        return False

    @contextlib.contextmanager
    def log_failure(self, subject: str) -> Iterator[None]:
        """Ends the block at an error, so that one guest does not hold up the others. Repetitions are not logged."""
        try:
            yield
        except (CommandError, ValueError, ElementTree.ParseError) as error:
            message = f"{subject} is not reconciled: {error}"
            self.errors.add(message)
            if message not in self.logged_errors:
                syslog.syslog(syslog.LOG_WARNING, message)

    def list_guests(self, devices: Devices) -> list[Guest]:
        guests = []
        retained_labels = set()
        self.transitional_states = {}
        for uuid in sorted(run_command(["virsh", "list", "--uuid"]).split()):
            state = query_state(uuid)
            if state in TRANSITIONAL_STATES:
                self.transitional_states[uuid] = state
            domain = ElementTree.fromstring(run_command(["virsh", "dumpxml", "--domain", uuid]))
            if state.startswith(DEPARTED_STATES):
                continue
            with self.log_failure(f"guest={domain.findtext('name')}"):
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

    def update_labels(self, guests: list[Guest], devices: Devices) -> None:
        for label, device in devices.labels.items() - {(guest.label, guest.device) for guest in guests}:
            if label not in self.retained_labels:
                with self.log_failure(f"device={device}"):
                    devices.remove_label(label)
        for guest in guests:
            with self.log_failure(f"guest={guest.name}"):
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
            with self.log_failure(f"vm={vm['name']}"):
                self.declarations.delete_vm(vm)
        needs_guest_id = time.monotonic() >= self.declarations.guest_id_retry_time
        outdated_vms = {guest: vm for guest, vm in current_vms.items() if guest.state not in TRANSITIONAL_STATES
                        and not (vm and guest.is_declared_by(vm, needs_guest_id))}
        for guest, current in outdated_vms.items():
            with self.log_failure(f"guest={guest.name}"):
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
            with self.log_failure(f"the migration of vm={vm['name']}"):
                if self.migrations.update_consent(vm, guests_by_name.get(vm["name"])):
                    migrating_vms.append(vm)
        for guest in (guest for guest, vm in current_vms.items() if not vm):
            with self.log_failure(f"the migration of guest={guest.name}"):
                self.migrations.announce_arrival(guest)
        return migrating_vms

    def track_declarations(self, guests: list[Guest], declared: list[Resource]) -> dict[str, Resource]:
        """Returns each guest's VM by its label, also if someone else has changed the VM's interface."""
        path = self.config.run_directory / "declarations.json"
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

    def renew_certificate(self) -> None:
        stamp = self.config.run_directory / "renewal"
        if self.config.context_path and not (
                stamp.exists() and 0 <= time.time() - stamp.stat().st_mtime < RENEWAL_INTERVAL_SECONDS):
            with self.log_failure("the certificate"):
                run_command([*self.config.cli, "certificate", "renew", "--if-due"])
                stamp.touch()


def watch_host(config: Config) -> None:
    """Reconciles after each change of a network device, and then ever less often, until a successor starts."""
    owner_path = config.run_directory / "owner"
    token = os.urandom(8).hex()
    (config.run_directory / token).write_text(token)
    (config.run_directory / token).replace(owner_path)
    reconciler = HostReconciler(config)
    migrations, events = reconciler.migrations, MigrationEvents()
    with open(config.run_directory / "lock", "w") as lock, contextlib.closing(events), socket.socket(
            socket.AF_NETLINK, socket.SOCK_RAW | socket.SOCK_NONBLOCK, socket.NETLINK_ROUTE) as notifications:
        fcntl.flock(lock, fcntl.LOCK_EX)
        notifications.bind((0, RTMGRP_LINK))
        delay, deadline = POLL_INTERVAL_SECONDS, 0.0
        while owner_path.read_text() == token:
            if time.monotonic() >= deadline:
                events.start_listening()
                is_current = reconciler.reconcile_host()
                reconciler.renew_certificate()
                if reconciler.declarations.is_waiting_for_name():
                    delay = POLL_INTERVAL_SECONDS
                deadline = time.monotonic() + (MIGRATION_RETRY_DELAY_SECONDS if migrations.is_pending else delay)
                delay = min(2 * delay, MAX_SCAN_INTERVAL_SECONDS if is_current else MAX_RETRY_DELAY_SECONDS)
            time.sleep(POLL_INTERVAL_SECONDS)
            new_names = events.take_names() - migrations.departing_domains
            migrations.departing_domains |= new_names
            if discard_notifications(notifications) or new_names or reconciler.has_guest_left_transition():
                delay, deadline = POLL_INTERVAL_SECONDS, 0.0


def discard_notifications(notifications: socket.socket) -> bool:
    """Returns whether there were any."""
    has_notifications = False
    while select.select([notifications], [], [], 0)[0]:
        has_notifications = True
        with contextlib.suppress(OSError):  # The queue has overflowed.
            notifications.recv(1)
    return has_notifications


def label_started_guest(domain: ElementTree.Element) -> None:
    """Needs no controller, so a declaration from before a crash finds its guest at once, and no other."""
    devices = Devices()
    for label, device in list(devices.labels.items()):
        if device in list_nics(domain).values():
            devices.remove_label(label)
    if guest := parse_guest(domain, "running", devices):
        devices.add_label(guest.label, guest.device)
        # A migrated or restored guest knows its gateway's MAC address before the agent attaches it.
        devices.prevent_flooding(guest.device, guest.address)


@contextlib.contextmanager
def log_exceptions(subject: str) -> Iterator[None]:
    """libvirt kills a guest whose hook fails."""
    try:
        yield
    except Exception as error:
        syslog.syslog(syslog.LOG_ERR, f"{subject} is not reconciled: {error!r}")


def main() -> None:
    if len(sys.argv) < 3:
        sys.exit("usage: blocknat_hook.py GUEST OPERATION ... < DOMAIN_XML (libvirt runs this hook)")
    guest_name, operation = sys.argv[1:3]
    is_daemon_start = (guest_name, operation) == ("-", "start")
    domain_xml = b"" if guest_name == "-" else sys.stdin.buffer.read()
    if not is_daemon_start and operation not in ("started", "reconnect", "release"):
        return
    syslog.openlog("blocknat-libvirt-hook")
    if operation == "started":
        with log_exceptions(f"guest={guest_name}"):
            label_started_guest(ElementTree.fromstring(domain_xml))
    with log_exceptions("the host"):
        config = Config()
        config.run_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        if os.fork() == 0:
            # libvirt waits until the hook's standard streams are closed.
            os.setsid()
            null_descriptor = os.open(os.devnull, os.O_RDWR)
            for descriptor in range(3):
                os.dup2(null_descriptor, descriptor)
            watch_host(config)


if __name__ == "__main__":
    main()
