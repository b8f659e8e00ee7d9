"""The process on each chassis: connects the NAT port of each local VM to the agent, through a veth pair."""

import contextlib
import dataclasses
import hashlib
import ipaddress
import logging
import re
import socket
import struct
import time

from blocknat_connector.api import DEFAULT_NEXT_HOP
from blocknat_connector.commands import CommandError, FailureLog, run_command
from blocknat_connector.devices import GUEST_ID_PREFIX, DeviceNotifications, Devices, get_gateway_mac_address
from blocknat_connector.ovn.database import Changes, Database, NewRow, Row, retry_until_reachable, wait_for_updates
from blocknat_connector.ovn.keys import ADDRESS_KEY, GUEST_ID_KEY, IFACE_ID_KEY, ROUTER_KEY, ROUTER_MAC_ADDRESS

SWITCH_COLUMNS = {"Open_vSwitch": "external_ids", "SSL": "private_key certificate ca_cert",
                  "Bridge": "name ports datapath_type", "Port": "name interfaces",
                  "Interface": "name type ofport mtu external_ids"}
SOUTHBOUND_COLUMNS = {"Port_Binding": "logical_port chassis additional_chassis options external_ids",
                      "Chassis": "name"}
# The agent's end of a pair and the switch's. The rest of the name is the same.
AGENT_PREFIX, SWITCH_PREFIX = "bnoa", "bnos"
DEVICE_PATTERN = re.compile(f"({AGENT_PREFIX}|{SWITCH_PREFIX})[0-9a-f]{{11}}")
GUEST_ID_PATTERN = re.compile(r"[0-9a-f.-]{36,73}")
# Tells the agent that the switch passes a device's frames to one guest alone, so it need not probe for that guest.
DEDICATED_PREFIX = "blocknat-dedicated."
RETRY_DELAY_SECONDS = 1
# The time for which the destination of a migration waits for its guest.
ARRIVAL_TIMEOUT_SECONDS = 30


@dataclasses.dataclass(frozen=True)
class Attachment:
    nat_port: str
    guest_id: str
    address: str
    mtu: int
    # The guest runs here, and no migration has begun.
    is_resident: bool


def get_switch_settings(switch: Database) -> dict[str, str]:
    return {key: value for row in switch.rows["Open_vSwitch"].values() for key, value in row["external_ids"].items()}


def build_arp_reply(address: str) -> bytes:
    """Returns the guest's answer to the agent's query."""
    source, destination = (bytes.fromhex(text.replace(":", ""))
                           for text in (ROUTER_MAC_ADDRESS, get_gateway_mac_address(address)))
    return struct.pack("!6s6sHHHBBH6s4s6s4s", destination, source, 0x0806, 1, 0x0800, 6, 4, 2, source,
                       ipaddress.IPv4Address(address).packed, destination,
                       ipaddress.IPv4Address(DEFAULT_NEXT_HOP).packed)


class ChassisReconciler:
    def __init__(self, switch: Database, southbound: Database) -> None:
        self.switch = switch
        self.southbound = southbound
        self.failures = FailureLog(logging.warning)
        # By the common part of the devices' names.
        self.attachments: dict[str, Attachment] = {}
        # When each guest arrived, and when the agent is next told so.
        self.arrival_times: dict[str, tuple[float, float]] = {}
        self.arp_socket = socket.socket(socket.AF_PACKET, socket.SOCK_RAW | socket.SOCK_NONBLOCK)

    def reconcile_forever(self) -> None:
        self.update_conditions()  # The first snapshot must be complete, or the devices would be deleted.
        retry_until_reachable(self.southbound.wait_until_current)
        logging.info("connected to the southbound database at %s", self.southbound.session_name())
        retry_time, remotes = 0.0, get_switch_settings(self.switch).get("ovn-remote")
        with DeviceNotifications() as notifications:
            while True:
                self.switch.run()
                self.southbound.run()
                if get_switch_settings(self.switch).get("ovn-remote") != remotes:
                    raise CommandError("external_ids:ovn-remote has changed, so this process must restart")
                has_changed = [self.switch.take_changed_rows(), self.southbound.take_changed_rows(),
                               notifications.discard_notifications(), time.monotonic() >= retry_time]
                if any(has_changed):
                    self.update_conditions()
                    self.failures.start_pass()
                    with self.failures.catch_failure("the chassis"):
                        self.reconcile_devices()
                    retry_time = time.monotonic() + RETRY_DELAY_SECONDS if self.failures.messages else float("inf")
                deadline = min(self.announce_arrivals(), time.monotonic() + RETRY_DELAY_SECONDS)
                if not self.switch.changed_rows:
                    wait_for_updates([self.switch, self.southbound], deadline - time.monotonic(),
                                     [notifications.fileno()])

    def list_guest_interfaces(self) -> dict[str, tuple[str, Row]]:
        """Returns the UUID and the row of each interface that has a device, by its logical port."""
        return {row["external_ids"]["iface-id"]: (str(row_id), row)
                for row_id, row in sorted(self.switch.rows["Interface"].items())
                if "iface-id" in row["external_ids"] and row["ofport"] not in ([], [-1])
                and not DEVICE_PATTERN.fullmatch(row["name"])}

    def update_conditions(self) -> None:
        """Monitors only this chassis, its VMs' bindings, and those of their NAT ports."""
        self.southbound.cond_change("Chassis", [["name", "==", get_switch_settings(self.switch).get("system-id", "")]])
        self.southbound.cond_change("Port_Binding", [
            clause for iface_id in sorted(self.list_guest_interfaces()) for clause in (
                ["logical_port", "==", iface_id], ["external_ids", "includes", ["map", [[IFACE_ID_KEY, iface_id]]]])])

    def is_resident(self, binding: Row) -> bool:
        for chassis_id, chassis in self.southbound.rows["Chassis"].items():
            if binding["chassis"] == [chassis_id]:
                return not binding["additional_chassis"]
            return chassis["name"] in binding["options"].get("additional-chassis-activated", "").split(",")
        return False

    def list_attachments(self) -> dict[str, Attachment]:
        interfaces = self.list_guest_interfaces()
        bindings = {row["logical_port"]: row for row in self.southbound.rows["Port_Binding"].values()}
        attachments = {}
        for nat_port, binding in bindings.items():
            keys = binding["external_ids"]
            if (iface_id := keys.get(IFACE_ID_KEY)) in interfaces and GUEST_ID_PATTERN.fullmatch(
                    keys.get(GUEST_ID_KEY, "")):
                interface_id, interface = interfaces[iface_id]
                # A new interface may have a new guest. It gets a new pair, which ends the flows.
                identity = f"{nat_port} {keys.get(ROUTER_KEY)} {keys[GUEST_ID_KEY]} {interface_id}"
                suffix = hashlib.sha256(identity.encode()).hexdigest()[:11]
                attachments[suffix] = Attachment(
                    nat_port, keys[GUEST_ID_KEY], keys.get(ADDRESS_KEY, ""), (interface["mtu"] or [1500])[0],
                    iface_id in bindings and self.is_resident(bindings[iface_id]))
        return attachments

    def reconcile_devices(self) -> None:
        bridge_name = get_switch_settings(self.switch).get("ovn-bridge", "br-int")
        bridges = {row_id: row for row_id, row in self.switch.rows["Bridge"].items() if row["name"] == bridge_name}
        if not self.switch.is_current() or not bridges:
            raise CommandError(f"Open vSwitch is unreachable, or has no bridge {bridge_name}")
        [(bridge_id, bridge)] = bridges.items()
        attachments, devices = self.list_attachments(), Devices()
        # The label is the last step, so a pair without it is incomplete.
        complete = {suffix for suffix, attachment in attachments.items() if AGENT_PREFIX + suffix
                    == devices.alternative_names.get(GUEST_ID_PREFIX + attachment.guest_id)}
        for name in devices.indexes:
            if DEVICE_PATTERN.fullmatch(name) and name.startswith(AGENT_PREFIX) and name[4:] not in complete:
                with self.failures.catch_failure(f"device={name}"):
                    run_command(["ip", "link", "delete", name])
                    logging.info("deleted device=%s", name)
        for suffix, attachment in attachments.items():
            with self.failures.catch_failure(f"guest_id={attachment.guest_id}"):
                if suffix not in complete:
                    create_pair(suffix, attachment, has_offloads=bridge["datapath_type"] != "netdev")
                    self.attachments.pop(suffix, None)
                elif any(devices.links[name]["mtu"] != attachment.mtu or "UP" not in devices.links[name]["flags"]
                         for name in (AGENT_PREFIX + suffix, SWITCH_PREFIX + suffix) if name in devices.links):
                    configure_pair(suffix, attachment)
        self.record_arrivals(attachments)
        ports = {row["name"]: row_id for row_id, row in self.switch.rows["Port"].items()
                 if DEVICE_PATTERN.fullmatch(row["name"]) and row_id in bridge["ports"]}
        changes, parent = Changes(), ("Bridge", bridge_id, "ports")
        changes.deletions = [("Port", row_id, parent) for name, row_id in ports.items() if name[4:] not in attachments]
        for suffix, attachment in attachments.items():
            if (name := SWITCH_PREFIX + suffix) not in ports:
                interface = NewRow("Interface", {"name": name, "external_ids": {"iface-id": attachment.nat_port}})
                changes.insertions.append(("Port", {"name": name, "interfaces": interface}, parent))
        if changes:
            self.switch.commit_changes(changes)

    def record_arrivals(self, attachments: dict[str, Attachment]) -> None:
        current_time = time.monotonic()
        self.arrival_times = {
            suffix: self.arrival_times.get(suffix, (current_time, current_time))
            for suffix, attachment in attachments.items() if attachment.is_resident}
        self.attachments = attachments

    def announce_arrivals(self) -> float:
        """Answers for each guest that has arrived, because the agent's ARP queries do not cross the router, and a
        migration waits until the guest is heard. Returns the time of the next call."""
        current_time = time.monotonic()
        for suffix, (arrival_time, send_time) in self.arrival_times.items():
            if send_time <= current_time:
                with contextlib.suppress(OSError, ValueError):  # The next pass repairs a missing device.
                    self.arp_socket.sendto(build_arp_reply(self.attachments[suffix].address),
                                           (SWITCH_PREFIX + suffix, 0))
                age = current_time - arrival_time
                self.arrival_times[suffix] = arrival_time, (
                    current_time + min(max(age / 8, 0.01), 1) if age < ARRIVAL_TIMEOUT_SECONDS else float("inf"))
        return min((send_time for _, send_time in self.arrival_times.values()), default=float("inf"))


def configure_pair(suffix: str, attachment: Attachment) -> None:
    run_command(["ip", "-batch", "-"], "".join(
        f"link set {prefix}{suffix} addrgenmode none\nlink set {prefix}{suffix} mtu {attachment.mtu} arp off up\n"
        for prefix in (AGENT_PREFIX, SWITCH_PREFIX)))


def create_pair(suffix: str, attachment: Attachment, has_offloads: bool) -> None:
    name = AGENT_PREFIX + suffix
    run_command(["ip", "link", "add", name, "type", "veth", "peer", "name", SWITCH_PREFIX + suffix])
    if not has_offloads:  # The user-space datapath cannot complete a checksum or split a packet.
        run_command(["ethtool", "--offload", name, "tx", "off"])
    configure_pair(suffix, attachment)
    run_command(["ip", "-batch", "-"], "".join(f"link property add dev {name} altname {prefix}{attachment.guest_id}\n"
                                               for prefix in (DEDICATED_PREFIX, GUEST_ID_PREFIX)))
    logging.info("created device=%s for guest_id=%s", name, attachment.guest_id)
