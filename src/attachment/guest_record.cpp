#include "attachment/guest_record.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <sstream>

namespace blocknat::attachment {
namespace {

constexpr std::string_view kHeader = "blocknat guests 1";
constexpr std::uint64_t kMaxMacAddress = (std::uint64_t{1} << 48U) - 1;

/// libvirt gives a TAP the guest's MAC address with the first byte 0xfe, or 0xfa if it has that.
bool is_derived_from(const MacAddress& interface_address, const MacAddress& guest_address) {
  return interface_address[0] == (guest_address[0] == 0xfe ? 0xfa : 0xfe) &&
         std::equal(&interface_address[1], interface_address.end(), &guest_address[1]);
}

/// Recognizes the default prefixes of libvirt and OpenStack before the guest has sent a frame.
bool has_libvirt_prefix(const MacAddress& address) {
  const std::uint32_t prefix = boost::endian::load_big_u24(address.data());
  return prefix == 0xfe5400 || prefix == 0xfe163e;
}

}  // namespace

bool is_reused_name(std::string_view name) {
  const std::size_t digit_index = name.find_last_not_of("0123456789") + 1;
  const std::string_view prefix = name.substr(0, digit_index);
  return digit_index < name.size() && (prefix == "vnet" || prefix == "tap" || prefix == "veth");
}

void GuestRecord::record_interface(const Link& link) {
  if (has_libvirt_prefix(link.mac_address) ||
      is_derived_from(link.mac_address, guest_mac_address)) {
    interface_mac_address = link.mac_address;
  }
}

Status GuestRecord::check_interface(const Link& link) const {
  if (interface_mac_address != MacAddress{} && link.mac_address != interface_mac_address) {
    return make_error(
        "interface {} belongs to another guest: its MAC address is {}, and was {}; declare the "
        "guest's interface, or delete the VM and declare it again",
        link.name, format_mac_address(link.mac_address), format_mac_address(interface_mac_address));
  }
  return {};
}

std::string format_guest_records(const GuestRecords& records) {
  std::string text = fmt::format("{}\n", kHeader);
  for (const auto& [vm_id, record] : records) {
    std::vector<MacAddress> addresses = record.alternative_mac_addresses;
    addresses.push_back(record.guest_mac_address);
    for (const MacAddress& address : addresses) {
      text += fmt::format("{:x} {} {:012x} {:012x} {:x}\n", vm_id.get_value(), record.vm_name,
                          boost::endian::load_big_u48(address.data()),
                          boost::endian::load_big_u48(record.interface_mac_address.data()),
                          record.interface_id);
    }
  }
  return text;
}

Result<GuestRecords> parse_guest_records(const std::string& text) {
  std::istringstream lines(text);
  std::string line;
  if (!std::getline(lines, line) || line != kHeader) {
    return make_error("the first line is not {:?}", kHeader);
  }
  GuestRecords records;
  for (std::size_t line_number = 2; std::getline(lines, line); ++line_number) {
    std::istringstream fields(line);
    std::uint64_t vm_id = 0;
    std::uint64_t guest_address = 0;
    std::uint64_t interface_address = 0;
    GuestRecord record;
    fields >> std::hex >> vm_id >> record.vm_name >> guest_address >> interface_address >>
        record.interface_id;
    if (fields.fail() || !fields.eof() ||
        std::max(guest_address, interface_address) > kMaxMacAddress) {
      return make_error("line {} is malformed", line_number);
    }
    boost::endian::store_big_u48(record.guest_mac_address.data(), guest_address);
    boost::endian::store_big_u48(record.interface_mac_address.data(), interface_address);
    if (const auto previous = records.find(VmId(vm_id)); previous != records.end()) {
      record.alternative_mac_addresses = std::move(previous->second.alternative_mac_addresses);
      record.alternative_mac_addresses.push_back(previous->second.guest_mac_address);
    }
    records[VmId(vm_id)] = std::move(record);
  }
  return records;
}

}  // namespace blocknat::attachment
