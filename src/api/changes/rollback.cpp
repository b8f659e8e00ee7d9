#include "api/changes/rollback.h"

#include <algorithm>
#include <map>

#include "api/changes/change_encoding.h"
#include "api/request.h"
#include "state/resources/resource_kind.h"

namespace blocknat::api {
namespace {

/// Empty for a resource that does not exist.
using Version = std::optional<proto::ResourceChange>;

bool have_same_content(const Version& first, const Version& second) {
  return first && second ? encode_content(*first) == encode_content(*second)
                         : first.has_value() == second.has_value();
}

/// With a zero `current`, the resource is created with a new UID.
void add_declaration(auto& declarations, const auto& resource,
                     const proto::ResourceReference& current) {
  auto& declaration = *declarations.Add() = resource;
  declaration.set_uid(current.uid());
  declaration.set_generation(current.generation());
}

/// An address that returns to its gateway comes back without its drain.
void restore_address_drains(const proto::Gateway& previous, const proto::Gateway& current,
                            proto::ApplyRequest& request) {
  std::map<std::uint32_t, std::int64_t> deadlines;
  for (const proto::AddressDrain& drain : current.draining_addresses()) {
    deadlines[drain.address()] = 0;
  }
  for (const proto::AddressDrain& drain : previous.draining_addresses()) {
    deadlines[drain.address()] = drain.deadline_unix_ms();
  }
  for (const auto& [address, deadline_unix_ms] : deadlines) {
    if (std::ranges::count(previous.addresses(), address) != 0 &&
        std::ranges::count(current.addresses(), address) != 0) {
      proto::AddressDrain& drain = *request.add_address_drains();
      drain.set_address(address);
      drain.set_deadline_unix_ms(deadline_unix_ms);
    }
  }
}

void restore_version(const proto::ResourceChange& previous, const proto::ResourceChange& current,
                     proto::ApplyRequest& request) {
  const proto::ResourceReference precondition = get_change_target(current);
  switch (previous.change_case()) {
    case proto::ResourceChange::kBorder:
      add_declaration(*request.mutable_borders(), previous.border(), precondition);
      if (previous.border().drained() != current.border().drained()) {
        proto::BorderDrain& drain = *request.add_border_drains();
        drain.set_name(previous.border().name());
        drain.set_drained(previous.border().drained());
      }
      break;
    case proto::ResourceChange::kHost:
      add_declaration(*request.mutable_hosts(), previous.host(), precondition);
      break;
    case proto::ResourceChange::kGateway:
      add_declaration(*request.mutable_gateways(), previous.gateway(), precondition);
      if (current.gateway().has_tenant_rules()) {
        request.mutable_gateways()
            ->rbegin()
            ->mutable_tenant_rules();  // If absent, they would stay.
      }
      restore_address_drains(previous.gateway(), current.gateway(), request);
      break;
    case proto::ResourceChange::kVm:
      add_declaration(*request.mutable_vms(), previous.vm(), precondition);
      if (previous.vm().suspended() != current.vm().suspended()) {
        proto::VmSuspension& suspension = *request.add_vm_suspensions();
        suspension.set_name(previous.vm().name());
        suspension.set_suspended(previous.vm().suspended());
      }
      break;
    case proto::ResourceChange::kTenant:
      add_declaration(*request.mutable_tenants(), previous.tenant(), precondition);
      if (previous.tenant().suspended() != current.tenant().suspended()) {
        proto::TenantSuspension& suspension = *request.add_tenant_suspensions();
        suspension.set_name(previous.tenant().name());
        suspension.set_suspended(previous.tenant().suspended());
      }
      break;
    case proto::ResourceChange::kVmLimit:
      add_declaration(*request.mutable_vm_limits(), previous.vm_limit(), precondition);
      break;
    case proto::ResourceChange::kAddressPool:
      add_declaration(*request.mutable_address_pools(), previous.address_pool(), precondition);
      break;
    default:
      *request.mutable_settings() = previous.settings();
      request.mutable_settings()->set_generation(precondition.generation());
      break;
  }
}

}  // namespace

proto::ApplyRequest plan_rollback(const ResourceSet& resources,
                                  std::span<const history::RecordedChange> changes) {
  proto::ApplyRequest request;
  for (const history::RecordedChange& recorded : changes) {
    const proto::ResourceReference target = get_change_target(recorded.change);
    if (!recorded.previous && get_change_action(recorded.change) != "created") {
      throw ApiError(ErrorCode::Unavailable, "the history lacks the previous version of {} {:?}",
                     get_kind_name(target.kind()), target.name());
    }
    const Version current = find_version(resources, target);
    if (have_same_content(current, recorded.previous)) {
      continue;
    }
    if (!have_same_content(current, recorded.change.has_deletion() ? Version() : recorded.change)) {
      throw ApiError(ErrorCode::Conflict,
                     "{} {:?} has changed again since; roll back its later changes first",
                     get_kind_name(target.kind()), target.name());
    }
    const proto::ResourceChange current_version = current.value_or(proto::ResourceChange());
    if (recorded.previous) {
      restore_version(*recorded.previous, current_version, request);
    } else {
      *request.add_deletions() = get_change_target(current_version);
    }
  }
  return request;
}

}  // namespace blocknat::api
