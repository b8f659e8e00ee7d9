#include "api/changes/policy_requirements.h"

#include <algorithm>

#include "state/features.h"

namespace blocknat::api {
namespace {

bool needs_operator_policy(const proto::ApplyRequest& request) {
  return !request.tenants().empty() || !request.tenant_suspensions().empty() ||
         !request.vm_limits().empty() || !request.settings().denied_destinations().empty() ||
         std::ranges::any_of(request.gateways(), [](const proto::Gateway& gateway) {
           return gateway.has_tenant_rules() || !gateway.exempt_destinations().empty();
         });
}

bool deletes_kind(const proto::ApplyRequest& request, proto::ResourceKind kind) {
  return std::ranges::count(request.deletions(), kind, &proto::ResourceReference::kind) != 0;
}

}  // namespace

tl::expected<void, proto::ApplyError> check_policy_requirements(const proto::ApplyRequest& request,
                                                                Role role,
                                                                std::uint64_t enabled_features) {
  if (role != Role::Admin &&
      (!request.tenants().empty() || deletes_kind(request, proto::RESOURCE_KIND_TENANT))) {
    return reject_request(proto::ApplyError::FORBIDDEN,
                          "only the role admin may declare or delete tenants");
  }
  if (role != Role::Admin && (!request.address_pools().empty() ||
                              deletes_kind(request, proto::RESOURCE_KIND_ADDRESS_POOL))) {
    return reject_request(proto::ApplyError::FORBIDDEN,
                          "only the role admin may declare or delete address pools");
  }
  if (!has_feature(enabled_features, Feature::AddressPools) &&
      (!request.address_pools().empty() ||
       std::ranges::any_of(request.gateways(), &proto::Gateway::max_address_count))) {
    return reject_request(proto::ApplyError::CONFLICT,
                          "address pools need the feature address_pools: upgrade the nodes that "
                          "`blocknat status` names");
  }
  if (!has_feature(enabled_features, Feature::EndpointIndependentMapping) &&
      std::ranges::any_of(request.gateways(), &proto::Gateway::endpoint_independent_mapping)) {
    return reject_request(
        proto::ApplyError::CONFLICT,
        "mapping: endpoint_independent needs the feature endpoint_independent_mapping: upgrade the "
        "nodes that `blocknat status` names");
  }
  if (!has_feature(enabled_features, Feature::SourceRules) &&
      std::ranges::any_of(request.gateways(), &proto::Gateway::source_rules_size)) {
    return reject_request(proto::ApplyError::CONFLICT,
                          "source_rules need the feature source_rules: upgrade the nodes that "
                          "`blocknat status` names");
  }
  if (!has_feature(enabled_features, Feature::OperatorPolicy) && needs_operator_policy(request)) {
    return reject_request(
        proto::ApplyError::CONFLICT,
        "tenants, vm_limits, tenant_rules, exempt_destinations and the settings' "
        "denied_destinations need the feature operator_policy: upgrade the nodes that `blocknat "
        "status` names");
  }
  return {};
}

}  // namespace blocknat::api
