#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/address.h"
#include "protocol/resources.pb.h"

/// The forms of proto::Vm::interface.
namespace blocknat {

/// A stand-in VM: "udp:ADDRESS:PORT/PORT_NUMBER".
struct DatagramInterface {
  Endpoint peer;
  std::uint32_t port_number = 0;
};

/// A network device: "NAME" if it exists, or "tap:NAME" if the agent creates it.
struct DeviceInterface {
  std::string name;
  bool creates_tap = false;
};

std::optional<DatagramInterface> parse_datagram_interface(std::string_view text);
std::optional<DeviceInterface> parse_device_interface(std::string_view text);

/// Returns whether the label of the VM's `guest_id` selects its device, and `interface` does not.
bool is_attached_by_label(const proto::Vm& vm);

/// Returns equal keys for two spellings of the same interface.
std::string get_interface_key(std::string_view text);

}  // namespace blocknat
