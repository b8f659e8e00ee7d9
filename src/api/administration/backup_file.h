#pragma once

#include <boost/json/object.hpp>

#include "state/cluster_state.h"

namespace blocknat::api {

struct Backup {
  std::int64_t created_unix_ms = 0;
  ClusterState state;
};

std::string encode_backup(const ClusterState& state, std::int64_t current_unix_ms);

/// Checks the format version and the checksum without decoding the state.
Status verify_backup_checksum(std::string_view bytes);

/// Checks the format version, the checksum and the consistency of the state.
Result<Backup> decode_backup(std::string_view bytes);

boost::json::object describe_backup(const Backup& backup);

}  // namespace blocknat::api
