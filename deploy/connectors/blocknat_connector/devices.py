"""The host's network devices and their guest labels."""

import contextlib
import ipaddress
import json
import select
import socket
from typing import Any

from blocknat_connector.commands import run_command

# A device belongs to the guest whose `guest_id` follows this in an alternative name, as `blocknat attach` sets it.
GUEST_ID_PREFIX = "blocknat-guest."
RTMGRP_LINK = 1


def get_gateway_mac_address(vm_address: str) -> str:
    return f"02:62:{ipaddress.IPv4Address(vm_address).packed.hex(':')}"


def attach_guest(guest_id: str, device: str) -> None:
    """Labels `device`. When this returns, a guest that loses the label or the device gets no more replies."""
    run_command(["blocknat", "attach", f"--guest-id={guest_id}", "--", device])


class Devices:
    """The host's network devices at one time. They are changed by index, which is not reused as names are."""

    def __init__(self) -> None:
        links = json.loads(run_command(["ip", "-json", "link", "show"], timeout=10))
        self.links: dict[str, dict[str, Any]] = {link["ifname"]: link for link in links}
        self.indexes: dict[str, int] = {link["ifname"]: link["ifindex"] for link in links}
        self.alternative_names: dict[str, str] = {name: link["ifname"] for link in links
                                                  for name in link.get("altnames", [])}

    def find_names(self, prefix: str) -> dict[str, str]:
        """Returns the devices by their alternative names that start with `prefix`."""
        return {name: device for name, device in self.alternative_names.items() if name.startswith(prefix)}

    def add_name(self, name: str, device: str) -> None:
        if device in self.indexes and self.alternative_names.get(name) != device:
            self.change_name("add", name, device)
            self.alternative_names[name] = device

    def remove_name(self, name: str) -> None:
        if name in self.alternative_names:
            self.change_name("del", name, self.alternative_names.pop(name))

    def change_name(self, operation: str, name: str, device: str) -> None:
        run_command(["ip", "link", "property", operation, "dev", f"if{self.indexes[device]}", "altname", name],
                    timeout=10)

    def prevent_flooding(self, device: str, address: str) -> None:
        """Adds the entry that keeps a bridge from flooding the frames to the gateway of the VM with `address`."""
        ports = json.loads(run_command(["ip", "-json", "link", "show", "type", "bridge_slave"], timeout=10))
        if device in self.indexes and any(port.get("ifindex") == self.indexes[device] for port in ports):
            run_command(["bridge", "fdb", "replace", get_gateway_mac_address(address), "dev",
                         f"if{self.indexes[device]}", "master", "permanent"], timeout=10)


class DeviceNotifications(socket.socket):
    """Becomes readable when a network device of the host changes."""

    def __init__(self) -> None:
        super().__init__(socket.AF_NETLINK, socket.SOCK_RAW | socket.SOCK_NONBLOCK, socket.NETLINK_ROUTE)
        self.bind((0, RTMGRP_LINK))

    def discard_notifications(self) -> bool:
        """Returns whether there were any."""
        has_notifications = False
        while select.select([self], [], [], 0)[0]:
            has_notifications = True
            with contextlib.suppress(OSError):  # The queue has overflowed.
                self.recv(1)
        return has_notifications
