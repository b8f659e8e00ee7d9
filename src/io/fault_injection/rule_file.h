#pragma once

#include <cstdint>
#include <filesystem>
#include <span>

#include "io/link_faults.h"

// The file through which the simulator gives link faults to a test program.
namespace blocknat {

/// Applies `fault` to the peers in `prefix`/`prefix_length`.
struct LinkFaultRule {
  Ipv4Address prefix;
  std::uint32_t prefix_length = 32;
  LinkFault fault;
};

inline constexpr std::size_t kMaxLinkFaultRules = 200;

/// Creates `path` if needed and replaces its rules. A process that maps it sees them at once.
[[nodiscard]] Status write_link_faults(const std::filesystem::path& path,
                                       std::span<const LinkFaultRule> rules);

}  // namespace blocknat
