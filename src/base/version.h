#pragma once

namespace blocknat {

/// The oldest release whose nodes can run beside this one, and upgrade to it with their flows.
inline constexpr const char* kOldestLiveRelease = "0.2.0";

/// Returns the release version, such as "0.2.0".
const char* get_version();

}  // namespace blocknat
