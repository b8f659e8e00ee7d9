#pragma once

#include "api/api_context.h"
#include "api/status/cluster_summary.h"

/// JSON forms of the observed state.
namespace blocknat::api {

/// Returns null for the empty release of a node that has not been heard.
boost::json::value encode_release(const std::string& release);
boost::json::object encode_revision(const Revision& revision);
boost::json::object encode_block_counts(const BlockCounts& counts);
boost::json::object encode_usage(const proto::VmUsage& usage);
std::string format_digest(std::uint64_t digest);

/// Each overload returns the `status` member of one resource.
boost::json::object encode_status(ApiContext& context, const proto::Border& border);
boost::json::object encode_status(ApiContext& context, const proto::Host& host);
boost::json::object encode_status(ApiContext& context, const proto::Gateway& gateway);
boost::json::object encode_status(ApiContext& context, const proto::Vm& vm);

}  // namespace blocknat::api
