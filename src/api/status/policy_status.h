#pragma once

#include "api/api_context.h"

/// JSON forms of the operator policy in force, and of the address pools.
namespace blocknat::api {

/// Each overload returns the `status` member of one resource.
boost::json::object encode_status(ApiContext& context, const proto::Tenant& tenant);
boost::json::object encode_status(ApiContext& context, const proto::VmLimit& limit);
boost::json::object encode_status(ApiContext& context, const proto::AddressPool& pool);

/// Each overload adds what other resources impose to a `status` member. It is how a tenant, which
/// cannot read those, learns of them.
void add_policy_status(const ResourceSet& resources, const proto::Gateway& gateway,
                       boost::json::object& status);
void add_policy_status(const ResourceSet& resources, const proto::Vm& vm,
                       boost::json::object& status);

}  // namespace blocknat::api
