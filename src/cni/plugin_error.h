#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <stdexcept>
#include <type_traits>

#include "base/result.h"

namespace blocknat::cni {

/// The codes below 100 are those of the CNI specification.
enum class ErrorCode : std::uint8_t {
  IncompatibleVersion = 1,
  UnsupportedField = 2,
  InvalidEnvironment = 4,
  IoFailure = 5,
  DecodingFailure = 6,
  InvalidConfig = 7,
  TryAgainLater = 11,
  Unavailable = 50,
  LimitedConnectivity = 51,
  /// The API has rejected a request.
  Refused = 100,
  /// CHECK has found a difference from the state after ADD.
  BrokenAttachment = 101,
};

/// Ends a command. The runtime gets the code and the message.
class PluginError : public std::runtime_error {
 public:
  template <typename... Arguments>
  PluginError(ErrorCode code, fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...)),
        code_(code) {}

  ErrorCode get_code() const { return code_; }

 private:
  ErrorCode code_;
};

/// Returns the value of `result`, or throws its error with `code`.
template <typename Value>
Value require_success(ErrorCode code, Result<Value> result) {
  if (!result) {
    throw PluginError(code, "{}", result.error().message);
  }
  if constexpr (!std::is_void_v<Value>) {
    return std::move(*result);
  }
}

}  // namespace blocknat::cni
