#pragma once

#include <map>
#include <vector>

#include "agent/migration/services.h"

namespace blocknat::migration {

/// The blocks that the log has leased to the source's VM. A source can hand over no others.
class SourceLeases {
 public:
  SourceLeases() = default;
  explicit SourceLeases(const proto::HostMove& move);

  /// Returns whether `sealed` has exactly the VM's ports of one of them.
  bool contains_lease(const proto::SealedLease& sealed) const;
  /// Returns whether `slice` names a lease that may be newer than this host's view.
  bool may_lack_lease(const proto::FlowSlice& slice) const;
  /// Returns the long holds of `slice`, restricted to the blocks of `leases`, which it contains.
  std::vector<LongHold> decode_holds(
      const proto::FlowSlice& slice,
      const google::protobuf::RepeatedPtrField<proto::SealedLease>& leases) const;

 private:
  std::uint64_t vm_id_ = 0;
  std::map<std::uint64_t, proto::Lease> leases_;
};

/// Returns the first of the ports that `vm_id` has in `lease`, and their number.
std::optional<std::pair<Endpoint, std::uint32_t>> find_owned_ports(const proto::Lease& lease,
                                                                   std::uint64_t vm_id);

}  // namespace blocknat::migration
