#pragma once

#include "api/api_context.h"

namespace blocknat::api {

/// The `gateway`, `host`, `tenant`, `guest_id` and `prefix` parameters and the scope of a request.
/// It stays valid when the state changes.
class ResourceFilter {
 public:
  /// May throw ApiError.
  ResourceFilter(const ApiContext& context, const Request& request)
      : context_(context),
        gateway_uid_(get_uid(context.find_filter<proto::Gateway>(request))),
        host_uid_(get_uid(context.find_filter<proto::Host>(request))),
        tenant_(request.get_text("tenant")),
        guest_id_(request.get_text("guest_id")),
        prefix_(request.get_text("prefix")),
        scope_(request.scope) {}

  /// These return 0 without the parameter.
  std::uint32_t get_gateway_uid() const { return gateway_uid_; }
  std::uint32_t get_host_uid() const { return host_uid_; }
  const proto::AccessScope& get_scope() const { return scope_; }

  bool matches_resource(const auto& resource) const {
    return matches_fields(resource) && (prefix_.empty() || resource.name().starts_with(prefix_)) &&
           (is_in_scope(scope_, context_.get_resources(), resource) || may_take_over(resource));
  }

 private:
  static std::uint32_t get_uid(const auto* resource) {
    return resource != nullptr ? resource->uid() : 0;
  }

  bool matches_fields(const proto::Gateway& gateway) const {
    return tenant_.empty() || gateway.tenant() == tenant_;
  }

  bool matches_fields(const proto::Vm& vm) const {
    return (gateway_uid_ == 0 || vm.gateway_uid() == gateway_uid_) &&
           (host_uid_ == 0 || vm.host_uid() == host_uid_) &&
           (guest_id_.empty() || vm.guest_id() == guest_id_) &&
           (tenant_.empty() ||
            matches_fields(*context_.get_resources().get_gateways().find_by_uid(vm.gateway_uid())));
  }

  bool matches_fields(const auto& /*node*/) const { return true; }

  /// A hypervisor that has received a guest may migrate its VM, and needs that VM's name.
  bool may_take_over(const proto::Vm& vm) const {
    return scope_.has_host() && !guest_id_.empty() && vm.allows_migration();
  }
  bool may_take_over(const auto& /*resource*/) const { return false; }

  const ApiContext& context_;
  std::uint32_t gateway_uid_;
  std::uint32_t host_uid_;
  std::string tenant_;
  std::string guest_id_;
  std::string prefix_;
  proto::AccessScope scope_;
};

}  // namespace blocknat::api
