#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "protocol/control.pb.h"
#include "state/cluster_state.h"
#include "store/cold_start.h"

namespace blocknat::controller {

/// The store::EntryVerifier of the controllers' log.
Status verify_hash_chain(std::span<const std::string> entries, const store::LogHead& head);

/// Decodes `report.requested_entries` up to the first malformed one.
std::vector<store::BorderEntry> decode_border_entries(const proto::BorderReport& report);

/// Returns the log that consists of a checkpoint of `state`.
store::RestoredLog encode_restored_log(const ClusterState& state);

/// Fails unless `encoded_snapshot` is a valid BorderReport.requested_snapshot with the full state.
Result<store::RestoredLog> decode_border_snapshot(std::string_view encoded_snapshot);

}  // namespace blocknat::controller
