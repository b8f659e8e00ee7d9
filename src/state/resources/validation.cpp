#include "state/resources/validation.h"

#include <algorithm>
#include <cctype>
#include <set>

#include "base/address.h"
#include "base/long_hold_set.h"
#include "base/time.h"
#include "state/resources/address_pools.h"
#include "state/resources/block_layout.h"
#include "state/resources/defaults.h"
#include "state/resources/destination_policy.h"
#include "state/resources/source_rules.h"
#include "state/resources/vm_interface.h"
#include "state/resources/vm_prefixes.h"

namespace blocknat {
namespace {

constexpr std::size_t kMaxNameLength = 63;
/// With its prefix, a label fits the 127 characters of an interface's alternative name.
constexpr std::size_t kMaxGuestIdLength = 100;

bool is_valid_identifier(std::string_view text, std::size_t max_length) {
  const auto is_alphanumeric = [](unsigned char character) { return std::isalnum(character) != 0; };
  return !text.empty() && text.size() <= max_length && is_alphanumeric(text.front()) &&
         std::ranges::all_of(text, [&](char character) {
           return is_alphanumeric(character) || character == '.' || character == '_' ||
                  character == '-';
         });
}

Status validate_name(std::string_view field, std::string_view name,
                     std::size_t max_length = kMaxNameLength) {
  if (!is_valid_identifier(name, max_length)) {
    return make_error(
        "{}: {:?} must be 1 to {} letters, digits, '.', '_' or '-', starting with a letter or "
        "digit",
        field, name.substr(0, 2 * max_length), max_length);
  }
  return {};
}

Status validate_duration(std::string_view field, std::uint32_t value_ms, Duration minimum,
                         Duration maximum) {
  const Duration value = std::chrono::milliseconds(value_ms);
  if (value < minimum || value > maximum) {
    return make_error("{}: {} is outside the range {} to {}", field, format_duration(value),
                      format_duration(minimum), format_duration(maximum));
  }
  return {};
}

Status validate_unicast(std::string_view field, std::uint32_t address) {
  const std::uint32_t first_octet = address >> 24;
  if (first_octet == 0 || first_octet >= 224) {
    return make_error("{}: {} is not a unicast address", field, to_string(Ipv4Address(address)));
  }
  return {};
}

Status validate_routable(std::string_view field, std::uint32_t address) {
  if (address >> 24 == 127 || address >> 16 == 0xa9fe) {
    return make_error("{}: {} is a loopback or link-local address", field,
                      to_string(Ipv4Address(address)));
  }
  return validate_unicast(field, address);
}

Status validate_node(const auto& node) {
  BLOCKNAT_RETURN_IF_ERROR(validate_name("name", node.name()));
  if (!node.zone().empty()) {
    BLOCKNAT_RETURN_IF_ERROR(validate_name("zone", node.zone()));
  }
  if (node.underlay_port() == 0 || node.underlay_port() > UINT16_MAX) {
    return make_error("underlay: port {} is outside the range 1 to 65535", node.underlay_port());
  }
  return validate_unicast("underlay", node.underlay_address());
}

Status validate_addresses(const proto::Gateway& gateway) {
  if (gateway.addresses_size() > kMaxAddressesPerGateway) {
    return make_error("addresses: {} addresses exceed the limit of {}", gateway.addresses_size(),
                      kMaxAddressesPerGateway);
  }
  std::set<std::uint32_t> unique_addresses;
  for (const std::uint32_t address : gateway.addresses()) {
    BLOCKNAT_RETURN_IF_ERROR(validate_routable("addresses", address));
    if (!unique_addresses.insert(address).second) {
      return make_error("addresses: {} is listed twice", to_string(Ipv4Address(address)));
    }
  }
  return {};
}

Status validate_port_limits(const proto::Gateway& gateway) {
  if (!is_valid_block_size(gateway.block_size())) {
    return make_error("block_size: {} is not a power of two from {} to {}", gateway.block_size(),
                      kMinBlockSize, kMaxBlockSize);
  }
  if (gateway.min_ports_per_vm() > kLeasedPortsPerAddress) {
    return make_error("min_ports_per_vm: {} exceeds the {} ports of one address",
                      gateway.min_ports_per_vm(), kLeasedPortsPerAddress);
  }
  if (gateway.max_ports_per_vm() != 0 && gateway.max_ports_per_vm() < gateway.min_ports_per_vm()) {
    return make_error("max_ports_per_vm: {} is below min_ports_per_vm={}",
                      gateway.max_ports_per_vm(), gateway.min_ports_per_vm());
  }
  return {};
}

/// `prefixes` is sorted.
Status validate_prefixes(std::string_view field, const std::vector<Ipv4Prefix>& prefixes,
                         std::size_t max_count, std::uint32_t min_length) {
  if (prefixes.size() > max_count) {
    return make_error("{}: {} prefixes exceed the limit of {}", field, prefixes.size(), max_count);
  }
  std::optional<Ipv4Prefix> previous;
  for (const Ipv4Prefix prefix : prefixes) {
    if (prefix.length < min_length || prefix.length > 32 ||
        prefix.address.get_value() % prefix.count_addresses() != 0) {
      return make_error("{}: {} is not a network with a length from {} to 32", field,
                        to_string(prefix), min_length);
    }
    BLOCKNAT_RETURN_IF_ERROR(validate_routable(field, prefix.address.get_value()));
    if (previous && previous->contains(prefix.address)) {
      return make_error("{}: {} overlaps {}", field, to_string(prefix), to_string(*previous));
    }
    previous = prefix;
  }
  return {};
}

Status validate_address_count(const proto::Gateway& gateway) {
  if (gateway.address_pool().empty()) {
    return (gateway.min_address_count() | gateway.max_address_count()) == 0
               ? Status()
               : make_error("address_count: needs an address_pool");
  }
  if (gateway.min_address_count() == 0 ||
      gateway.max_address_count() < gateway.min_address_count() ||
      gateway.max_address_count() > kMaxAddressesPerGateway) {
    return make_error("address_count: {}-{} is not within 1-{}", gateway.min_address_count(),
                      gateway.max_address_count(), kMaxAddressesPerGateway);
  }
  return validate_name("address_pool", gateway.address_pool());
}

}  // namespace

bool is_valid_name(std::string_view name) {
  return is_valid_identifier(name, kMaxNameLength);
}

Status validate_guest_id(std::string_view guest_id) {
  return validate_name("guest_id", guest_id, kMaxGuestIdLength);
}

Status validate_resource(const proto::Settings& settings) {
  if (settings.denied_destinations_size() > kMaxDestinationRules) {
    return make_error("denied_destinations: {} rules exceed the limit of {}",
                      settings.denied_destinations_size(), kMaxDestinationRules);
  }
  return validate_duration("host_timeout", settings.host_timeout_ms(), 1s, 24h);
}

Status validate_resource(const proto::Border& border) {
  return validate_node(border);
}

Status validate_resource(const proto::Host& host) {
  return validate_node(host);
}

Status validate_resource(const proto::Gateway& gateway) {
  BLOCKNAT_RETURN_IF_ERROR(validate_name("name", gateway.name()));
  BLOCKNAT_RETURN_IF_ERROR(validate_name("tenant", gateway.tenant()));
  BLOCKNAT_RETURN_IF_ERROR(validate_addresses(gateway));
  BLOCKNAT_RETURN_IF_ERROR(validate_address_count(gateway));
  BLOCKNAT_RETURN_IF_ERROR(validate_port_limits(gateway));
  BLOCKNAT_RETURN_IF_ERROR(validate_source_rules(gateway));
  BLOCKNAT_RETURN_IF_ERROR(check_rule_count(gateway, /*region_rule_count=*/0));
  BLOCKNAT_RETURN_IF_ERROR(validate_duration("reuse_delay", gateway.reuse_delay_ms(), 0s, 1h));
  BLOCKNAT_RETURN_IF_ERROR(validate_duration("tcp_established_timeout",
                                             gateway.tcp_established_timeout_ms(), 100ms, 120h));
  BLOCKNAT_RETURN_IF_ERROR(
      validate_duration("tcp_transitory_timeout", gateway.tcp_transitory_timeout_ms(), 100ms, 1h));
  BLOCKNAT_RETURN_IF_ERROR(validate_duration(
      "stream_reuse_delay",
      static_cast<std::uint32_t>(to_milliseconds(get_stream_reuse_delay(gateway))), 1s,
      kMaxStreamReuseDelay));
  BLOCKNAT_RETURN_IF_ERROR(validate_duration("udp_timeout", gateway.udp_timeout_ms(), 100ms, 24h));
  return validate_duration("icmp_timeout", gateway.icmp_timeout_ms(), 100ms, 24h);
}

Status validate_resource(const proto::Vm& vm) {
  BLOCKNAT_RETURN_IF_ERROR(validate_name("name", vm.name()));
  BLOCKNAT_RETURN_IF_ERROR(validate_name("gateway", vm.gateway()));
  BLOCKNAT_RETURN_IF_ERROR(validate_name("host", vm.host()));
  if (!vm.guest_id().empty()) {
    BLOCKNAT_RETURN_IF_ERROR(validate_guest_id(vm.guest_id()));
  }
  if (vm.interface().size() > kMaxNameLength ||
      (!is_attached_by_label(vm) && !parse_device_interface(vm.interface()) &&
       !parse_datagram_interface(vm.interface()))) {
    return make_error(
        "interface: expected NAME or tap:NAME with at most 15 characters in NAME, or "
        "udp:ADDRESS:PORT/NUMBER with at most {} in all; found {:?}",
        kMaxNameLength, vm.interface().substr(0, 2 * kMaxNameLength));
  }
  if (vm.next_hop() != 0) {
    BLOCKNAT_RETURN_IF_ERROR(validate_unicast("next_hop", vm.next_hop()));
    if (vm.next_hop() == vm.address()) {
      return make_error("next_hop: {} is the VM's own address",
                        to_string(Ipv4Address(vm.address())));
    }
  }
  BLOCKNAT_RETURN_IF_ERROR(validate_prefixes("additional_prefixes", list_additional_prefixes(vm),
                                             kMaxAdditionalPrefixes, /*min_length=*/8));
  return validate_routable("address", vm.address());
}

Status validate_resource(const proto::Tenant& tenant) {
  return validate_name("name", tenant.name());
}

Status validate_resource(const proto::VmLimit& limit) {
  return validate_name("name", limit.name(), kMaxGuestIdLength);
}

Status validate_resource(const proto::AddressPool& pool) {
  BLOCKNAT_RETURN_IF_ERROR(validate_name("name", pool.name()));
  return validate_prefixes("prefixes", list_pool_prefixes(pool), kMaxPoolPrefixCount,
                           /*min_length=*/16);
}

}  // namespace blocknat
