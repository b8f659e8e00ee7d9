#pragma once

// Finds who held any port of a public address in a period.

#include "history/replay.h"

namespace blocknat::history {

struct HolderKey {
  std::string tenant;
  std::string gateway;
  std::string host;
  /// Invalid for the blocks that a 0.1.0 agent shared among the gateway's VMs.
  VmId vm_id;

  auto operator<=>(const HolderKey&) const = default;
};

struct Holder {
  /// The first and the last time in the interval at which it had a port.
  std::int64_t first_unix_ms = INT64_MAX;
  std::int64_t last_unix_ms = INT64_MIN;
  /// Empty if the searched history does not declare the VM.
  std::optional<proto::Vm> vm;
};

struct HolderLimits {
  /// No further segment is searched after this many bytes, or with this many holders.
  std::uintmax_t max_bytes = 64 << 20;
  std::size_t max_holder_count = 10'000;
};

struct AddressHolders {
  std::map<HolderKey, Holder> holders;
  std::vector<Gap> gaps;
  /// Set if a limit has ended the search at this time, before the interval's end.
  std::optional<std::int64_t> truncation_unix_ms;
};

/// Replays the segments of `directory` that overlap `interval`, oldest first. Blocks on I/O.
AddressHolders find_address_holders(const std::filesystem::path& directory, Ipv4Address address,
                                    const SearchInterval& interval, HolderLimits limits = {});

}  // namespace blocknat::history
