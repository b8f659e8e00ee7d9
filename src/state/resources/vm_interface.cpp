#include "state/resources/vm_interface.h"

#include <fmt/compile.h>

#include <charconv>

#include "state/resources/validation.h"

namespace blocknat {

std::optional<DatagramInterface> parse_datagram_interface(std::string_view text) {
  constexpr std::string_view kScheme = "udp:";
  const std::size_t slash_index = text.find('/');
  if (!text.starts_with(kScheme) || slash_index == std::string_view::npos) {
    return std::nullopt;
  }
  const auto peer = parse_endpoint(text.substr(kScheme.size(), slash_index - kScheme.size()));
  std::uint32_t port_number = 0;
  const char* end = text.data() + text.size();
  const auto [parsed_end, error] = std::from_chars(text.data() + slash_index + 1, end, port_number);
  if (!peer || error != std::errc{} || parsed_end != end) {
    return std::nullopt;
  }
  return DatagramInterface{.peer = *peer, .port_number = port_number};
}

std::optional<DeviceInterface> parse_device_interface(std::string_view text) {
  constexpr std::string_view kScheme = "tap:";
  constexpr std::size_t kMaxNameLength = 15;  // IFNAMSIZ - 1
  const bool creates_tap = text.starts_with(kScheme);
  const std::string_view name = text.substr(creates_tap ? kScheme.size() : 0);
  if (!is_valid_name(name) || name.size() > kMaxNameLength) {
    return std::nullopt;
  }
  return DeviceInterface{.name = std::string(name), .creates_tap = creates_tap};
}

bool is_attached_by_label(const proto::Vm& vm) {
  return !vm.guest_id().empty() && is_valid_name(vm.interface());
}

std::string get_interface_key(std::string_view text) {
  if (const auto datagram = parse_datagram_interface(text)) {
    return fmt::format(FMT_COMPILE("{:08x}{:04x}/{:x}"), datagram->peer.address.get_value(),
                       datagram->peer.port, datagram->port_number);
  }
  return parse_device_interface(text).value_or(DeviceInterface{}).name;
}

}  // namespace blocknat
