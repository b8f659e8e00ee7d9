// What binds a VM's declaration to one guest, when interface names do not. See
// docs/vm-attachment.md.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "io/device/links.h"

namespace blocknat::attachment {

/// The prefix of the alternative names that the libvirt hook derives from a guest's UUID.
inline constexpr std::string_view kGuestNamePrefix = "bn-";

/// Returns whether libvirt or the kernel gives out `name` in the order of creation, like vnet0.
bool is_reused_name(std::string_view name);

/// The guest that has used one attachment. A zero MAC address is unknown.
struct GuestRecord {
  /// Records the interface's address if libvirt has derived it from the guest's. The guest cannot
  /// change that address.
  void record_interface(const Link& link);
  /// Fails if `link` belongs to another guest.
  Status check_interface(const Link& link) const;

  std::string vm_name;
  MacAddress guest_mac_address{};
  MacAddress interface_mac_address{};
  /// The Binding::interface_id of the VM's flows, or 0 while it has no interface.
  std::uint64_t interface_id = 0;
  /// See EthernetGateway::get_alternative_addresses.
  std::vector<MacAddress> alternative_mac_addresses;

  bool operator==(const GuestRecord&) const = default;
};

/// Keyed by attachment ID.
using GuestRecords = std::map<VmId, GuestRecord>;

/// Each alternative MAC address has a line before its VM's last, which is the only one that earlier
/// releases keep.
std::string format_guest_records(const GuestRecords& records);
Result<GuestRecords> parse_guest_records(const std::string& text);

}  // namespace blocknat::attachment
