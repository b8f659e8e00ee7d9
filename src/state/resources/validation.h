#pragma once

#include <string_view>

#include "base/result.h"
#include "protocol/resources.pb.h"

namespace blocknat {

inline constexpr int kMaxAddressesPerGateway = 256;

/// Returns whether `name` has 1 to 63 letters, digits, `.`, `_` or `-` and starts with a letter
/// or digit. Such a name is safe in URLs, file names, metric labels and command arguments.
bool is_valid_name(std::string_view name);

/// Accepts 1 to 100 of the characters of a name. The error message starts with "guest_id:".
Status validate_guest_id(std::string_view guest_id);

/// Each overload checks the fields of one resource in isolation. An error message starts with
/// the name of the offending field and a colon.
Status validate_resource(const proto::Settings& settings);
Status validate_resource(const proto::Border& border);
Status validate_resource(const proto::Host& host);
Status validate_resource(const proto::Gateway& gateway);
Status validate_resource(const proto::Vm& vm);
Status validate_resource(const proto::Tenant& tenant);
Status validate_resource(const proto::VmLimit& limit);
Status validate_resource(const proto::AddressPool& pool);

}  // namespace blocknat
