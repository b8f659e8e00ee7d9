#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "protocol/log.pb.h"
#include "protocol/log_position.h"

namespace blocknat {

/// The version of the LogEntry and Snapshot encodings.
inline constexpr std::uint32_t kLogFormatVersion = 1;
/// The version of a controller's Snapshot once leases have owners. A 0.1.0 controller, which would
/// discard them, refuses it. A border may discard them, so its input keeps version 1.
inline constexpr std::uint32_t kOwnersFormatVersion = 2;
/// The version of every Snapshot with Feature::LongHolds, which no controller or border of release
/// 0.2.0 has. It adds the long holds and HostBlocksSnapshot.packed_blocks.
inline constexpr std::uint32_t kLongHoldsFormatVersion = 3;

/// Fails unless this release can read `snapshot`.
Status check_format_version(const proto::Snapshot& snapshot);

/// Identifies a log entry and the history before it. The empty log has the default value.
struct Revision {
  std::uint64_t epoch = 0;
  std::uint64_t sequence = 0;
  std::uint64_t hash = 0;

  constexpr bool operator==(const Revision&) const = default;

  constexpr tunnel::LogPosition get_position() const { return {epoch, sequence}; }
  constexpr bool is_before(const Revision& other) const {
    return get_position() < other.get_position();
  }
};

Revision from_proto(const proto::Revision& revision);
proto::Revision to_proto(const Revision& revision);

/// Formats `revision` as "EPOCH.SEQUENCE".
std::string to_string(const Revision& revision);

/// A parsed log entry and the revision that applying it produces.
struct DecodedEntry {
  Revision revision;
  proto::LogEntry entry;

  bool is_successor_of(const Revision& previous) const {
    return revision.sequence == previous.sequence + 1 && entry.previous_hash() == previous.hash &&
           revision.epoch >= previous.epoch;
  }
};

std::uint64_t compute_entry_hash(std::string_view encoded_entry);

/// Fails if `encoded_entry` is malformed or has another format version.
Result<DecodedEntry> decode_entry(std::string_view encoded_entry);

}  // namespace blocknat
