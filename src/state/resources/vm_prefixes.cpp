#include "state/resources/vm_prefixes.h"

#include <algorithm>

namespace blocknat {

std::vector<Ipv4Prefix> list_additional_prefixes(const proto::Vm& vm) {
  std::vector<Ipv4Prefix> prefixes;
  for (const proto::AddressPrefix& prefix : vm.additional_prefixes()) {
    prefixes.push_back(from_proto(prefix));
  }
  std::ranges::sort(prefixes);
  return prefixes;
}

void set_additional_prefixes(proto::Vm& vm, const std::vector<Ipv4Prefix>& prefixes) {
  vm.clear_additional_prefixes();
  for (const Ipv4Prefix prefix : prefixes) {
    proto::AddressPrefix& output = *vm.add_additional_prefixes();
    output.set_address(prefix.address.get_value());
    output.set_length(prefix.length);
  }
}

bool removes_prefix(const proto::Vm& previous, const proto::Vm& vm) {
  const std::vector<Ipv4Prefix> prefixes = list_additional_prefixes(vm);
  return std::ranges::any_of(list_additional_prefixes(previous), [&](Ipv4Prefix old_prefix) {
    return std::ranges::none_of(prefixes, [&](Ipv4Prefix prefix) {
      return prefix.length <= old_prefix.length && prefix.contains(old_prefix.address);
    });
  });
}

}  // namespace blocknat
