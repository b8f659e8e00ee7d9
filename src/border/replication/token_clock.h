#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace blocknat::border {

/// Encodes this process's clock in tokens. A message that returns a token was written after the
/// token's time, and after this process started.
class TokenClock {
 public:
  TokenClock(std::uint64_t boot_id, MonotonicTime start_time)
      : boot_id_(boot_id), start_time_(start_time) {}

  std::uint64_t encode_time(MonotonicTime time) const {
    return boot_id_ + static_cast<std::uint64_t>(to_microseconds(time - start_time_));
  }

  /// Returns nothing for 0, or for a token of another process.
  std::optional<MonotonicTime> decode_token(std::uint64_t token, MonotonicTime current_time) const {
    const std::uint64_t offset = token - boot_id_;
    if (token == 0 || offset > encode_time(current_time) - boot_id_) {
      return std::nullopt;
    }
    return start_time_ + static_cast<std::int64_t>(offset) * 1us;
  }

 private:
  std::uint64_t boot_id_;
  MonotonicTime start_time_;
};

}  // namespace blocknat::border
