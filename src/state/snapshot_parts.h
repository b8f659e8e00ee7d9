// The parts of an encoded Snapshot whose size grows with the VMs and the leases. They are encoded
// and decoded one element at a time, so that they never exist as one message.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "protocol/log.pb.h"
#include "state/lease_map.h"

namespace blocknat {

struct SnapshotParts {
  /// Lacks `host_blocks` and `resources.vms`.
  proto::Snapshot message;
  /// Views of the encoded elements of those two fields.
  std::vector<std::string_view> host_blocks;
  std::vector<std::string_view> vms;
};

/// Fails if `encoded_snapshot` is malformed or this release cannot read its format version.
Result<SnapshotParts> split_snapshot(std::string_view encoded_snapshot);

/// The contents of a HostBlocksSnapshot.
struct DecodedHostBlocks {
  LeaseOwners get_owners(const HostBlock& block) const;

  HostId host_id;
  /// Sorted by lease ID. None is free.
  std::vector<HostBlock> blocks;
  /// Those of `blocks` that are fencing or quarantined.
  std::vector<BlockKey> revoked_keys;
  std::size_t ownerless_count = 0;
  /// The owners of the leases that have several.
  std::vector<std::pair<LeaseId, LeaseOwners>> slice_owners;
};

Result<DecodedHostBlocks> decode_host_blocks(std::string_view bytes, bool includes_owners);

/// Appends the host's element of Snapshot.host_blocks to the encoded Snapshot `bytes`.
void append_host_blocks(const LeaseMap& leases, HostId host_id, const LeaseEncoding& encoding,
                        std::string& bytes);

}  // namespace blocknat
