#pragma once

#include <boost/json/object.hpp>

#include "base/result.h"
#include "protocol/resources.pb.h"

namespace blocknat::api {

/// Returns the declaration of `current`, the body of a read, with the merge patch applied. It has
/// the `uid` and `generation` of `current` as preconditions, unless `patch` sets others.
Result<proto::ApplyRequest> decode_patched_resource(proto::ResourceKind kind,
                                                    const std::string& name,
                                                    boost::json::object current,
                                                    const boost::json::object& patch);

}  // namespace blocknat::api
