"""Reads guests from domain XML, and labels their devices.

libvirt gives out vnetN names in the order of creation, so a guest's label is derived from its UUID. The label is the
VM's `guest_id` and its `interface`. The device has it as an alternative name twice: with GUEST_ID_PREFIX, and without,
for a region that lacks the feature guest_ids.
"""

import dataclasses
import hashlib
from xml.etree import ElementTree

from blocknat_connector.api import DEFAULT_NEXT_HOP, Resource
from blocknat_connector.devices import GUEST_ID_PREFIX, Devices

METADATA_PATH = "metadata/{urn:blocknat:libvirt:1}nat"
LABEL_PREFIX = "bn-"


class LabeledDevices(Devices):
    @property
    def labels(self) -> dict[str, str]:
        return self.find_names(LABEL_PREFIX)

    def add_label(self, label: str, device: str) -> None:
        for name in label, GUEST_ID_PREFIX + label:
            self.add_name(name, device)

    def remove_label(self, label: str) -> None:
        for name in GUEST_ID_PREFIX + label, label:
            self.remove_name(name)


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


def list_attached_labels(domain: ElementTree.Element, devices: LabeledDevices) -> set[str]:
    return {label for label, (_, device) in list_labeled_nics(domain).items() if devices.labels.get(label) == device}


def parse_guest(domain: ElementTree.Element, state: str, devices: LabeledDevices) -> Guest | None:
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


def parse_domain(text: str | bytes) -> ElementTree.Element:
    try:
        return ElementTree.fromstring(text)
    except ElementTree.ParseError as error:
        raise ValueError(f"the domain's XML is invalid: {error}") from error


def label_started_guest(domain: ElementTree.Element) -> None:
    """Needs no controller, so a declaration from before a crash finds its guest at once, and no other."""
    devices = LabeledDevices()
    for label, device in list(devices.labels.items()):
        if device in list_nics(domain).values():
            devices.remove_label(label)
    if guest := parse_guest(domain, "running", devices):
        devices.add_label(guest.label, guest.device)
        # A migrated or restored guest knows its gateway's MAC address before the agent attaches it.
        devices.prevent_flooding(guest.device, guest.address)
