#pragma once

#include <vector>

#include "base/prefix.h"
#include "protocol/resources.pb.h"

namespace blocknat {

inline constexpr int kMaxAdditionalPrefixes = 16;

inline Ipv4Prefix from_proto(const proto::AddressPrefix& prefix) {
  return {Ipv4Address(prefix.address()), prefix.length()};
}

/// Returns the VM's `additional_prefixes`, sorted.
std::vector<Ipv4Prefix> list_additional_prefixes(const proto::Vm& vm);
void set_additional_prefixes(proto::Vm& vm, const std::vector<Ipv4Prefix>& prefixes);

/// Returns whether `vm` may lack a source address that `previous` had in an additional prefix.
bool removes_prefix(const proto::Vm& previous, const proto::Vm& vm);

}  // namespace blocknat
