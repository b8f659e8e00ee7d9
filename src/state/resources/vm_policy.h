#pragma once

#include <algorithm>

#include "state/resources/resource_set.h"

namespace blocknat {

/// Returns whether an agent without Feature::GuestIds could attach `vm` to another guest.
inline bool is_restricted(const proto::Vm& vm) {
  return !vm.guest_id().empty();
}

inline bool has_restricted_vm(const ResourceSet& resources, const proto::Host& host) {
  return std::ranges::any_of(resources.get_host_vm_uids(host.uid()), [&](std::uint64_t vm_uid) {
    return is_restricted(*resources.get_vms().find_by_uid(vm_uid));
  });
}

}  // namespace blocknat
