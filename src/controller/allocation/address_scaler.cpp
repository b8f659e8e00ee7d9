#include "controller/allocation/address_scaler.h"

#include <algorithm>

#include "state/resources/block_layout.h"
#include "state/resources/flow_cuts.h"
#include "state/resources/tenant_usage.h"
#include "state/resources/validation.h"
#include "state/resources/vm_policy.h"

namespace blocknat::controller {
namespace {

constexpr int kMaxGatewaysPerStep = 128;
constexpr Duration kRetryInterval = 1s;
/// A surplus must last for this many times `reuse_delay`, and at least kMinSurplusDuration.
constexpr int kSurplusReuseDelayCount = 10;
constexpr Duration kMinSurplusDuration = 5s;

std::uint64_t divide_rounding_up(std::uint64_t dividend, std::uint64_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

/// Returns the blocks of the declared floors, whatever the floor in force is, and those above them.
std::uint64_t count_needed_blocks(const proto::Gateway& gateway, const Pool& pool) {
  const PoolStatus& status = pool.get_status();
  const std::uint32_t used_count =
      status.leased_blocks + status.revoked_blocks + status.reserved_blocks;
  return pool.get_distribution().get_vm_count() *
             divide_rounding_up(gateway.min_ports_per_vm(), gateway.block_size()) +
         (used_count - std::min(used_count, status.floor_blocks));
}

bool is_draining(const proto::Gateway& gateway, std::uint32_t address) {
  return std::ranges::count(gateway.draining_addresses(), address, &proto::AddressDrain::address) !=
         0;
}

/// Returns the last of `candidates` that the gateway has and does not drain, or 0.
std::uint32_t find_last_active(const proto::Gateway& gateway, const auto& candidates) {
  const auto address =
      std::find_if(candidates.rbegin(), candidates.rend(), [&](std::uint32_t candidate) {
        return std::ranges::binary_search(gateway.addresses(), candidate) &&
               !is_draining(gateway, candidate);
      });
  return address != candidates.rend() ? *address : 0;
}

/// The oldest addresses stay, because partners' allowlists are the most likely to have them.
proto::Gateway drain_newest_address(proto::Gateway gateway) {
  const std::uint32_t grown_address = find_last_active(gateway, gateway.grown_addresses());
  proto::AddressDrain drain;
  drain.set_address(grown_address != 0 ? grown_address
                                       : find_last_active(gateway, gateway.addresses()));
  drain.set_deadline_unix_ms(kNoDrainDeadline);
  drain.set_is_automatic(true);
  auto& drains = *gateway.mutable_draining_addresses();
  *drains.Add() = drain;
  std::ranges::sort(drains, {}, &proto::AddressDrain::address);
  return gateway;
}

}  // namespace

AddressReadiness rate_free_address(const LeaseMap& leases, Ipv4Address address) {
  if (leases.find_address(address) != nullptr) {
    return AddressReadiness::Pending;
  }
  return leases.get_probations().contains_address(address) ? AddressReadiness::InProbation
                                                           : AddressReadiness::Ready;
}

void AddressScaler::record_demand(GatewayId gateway_id) {
  const ResourceSet& resources = builder_.get_state().get_resources();
  if (resources.get_address_pools().empty()) {
    return;
  }
  if (const proto::Gateway* gateway = resources.get_gateways().find_by_uid(gateway_id.get_value());
      gateway != nullptr && count_active_addresses(*gateway) < gateway->max_address_count()) {
    busy_gateway_ids_.insert(gateway_id);
  }
}

bool AddressScaler::scale_busy_gateways(bool has_backlog, WallTime wall_time,
                                        MonotonicTime current_time) {
  build_limit_ = builder_.get_pool_build_count() + kMaxPoolBuildsPerStep;
  const auto& gateways = builder_.get_state().get_resources().get_gateways();
  std::erase_if(busy_gateway_ids_, [&](GatewayId gateway_id) {
    const proto::Gateway* gateway = gateways.find_by_uid(gateway_id.get_value());
    return gateway == nullptr || (scale_gateway(*gateway, current_time) && !has_backlog);
  });
  const bool has_changes = !changed_gateways_.empty();
  stage_changes(wall_time);
  return has_changes;
}

void AddressScaler::scale_next_gateways(WallTime wall_time, MonotonicTime current_time) {
  const ResourceSet& resources = builder_.get_state().get_resources();
  if (resources.get_address_pools().empty()) {
    return;
  }
  build_limit_ = builder_.get_pool_build_count() + kMaxPoolBuildsPerStep;
  const auto& gateways = resources.get_gateways();
  auto gateway = gateways.upper_bound(cursor_);
  for (int count = 0; count < kMaxGatewaysPerStep && gateway != gateways.end() &&
                      scale_gateway(*gateway, current_time);
       ++count, ++gateway) {
    cursor_ = gateway->name();
  }
  if (gateway == gateways.end()) {
    cursor_.clear();
    std::erase_if(surplus_start_times_, [&](const auto& entry) {
      return gateways.find_by_uid(entry.first.get_value()) == nullptr;
    });
  }
  stage_changes(wall_time);
}

bool AddressScaler::scale_gateway(const proto::Gateway& gateway, MonotonicTime current_time) {
  // After a restore every block is revoked, which says nothing about the demand.
  if (gateway.address_pool().empty() ||
      builder_.get_state().get_leases().get_unowned_count() != 0) {
    return true;
  }
  if (builder_.get_pool_build_count() >= build_limit_ ||
      changed_gateways_.size() >= kMaxGatewaysPerStep) {
    return false;
  }
  const std::uint64_t needed_count =
      count_needed_blocks(gateway, builder_.get_pool(GatewayId(gateway.uid())));
  const std::uint64_t blocks_per_address = kLeasedPortsPerAddress / gateway.block_size();
  const std::uint32_t active_count = count_active_addresses(gateway);
  // A third stays free. The sharing policy starts to limit VMs at a fifth.
  const std::uint32_t target_count =
      std::clamp<std::uint64_t>(divide_rounding_up(3 * needed_count, 2 * blocks_per_address),
                                gateway.min_address_count(), gateway.max_address_count());
  const bool has_surplus = active_count > gateway.min_address_count() &&
                           3 * needed_count <= (active_count - 1) * blocks_per_address;
  if (observe_surplus(gateway, has_surplus, current_time) ||
      active_count > gateway.max_address_count()) {
    changed_gateways_.push_back(drain_newest_address(gateway));
  } else if (active_count < target_count) {
    grow_gateway(gateway, target_count, current_time);
  }
  return true;
}

void AddressScaler::grow_gateway(proto::Gateway gateway, std::uint32_t target_count,
                                 MonotonicTime current_time) {
  const ClusterState& state = builder_.get_state();
  const ResourceSet& resources = state.get_resources();
  const std::uint32_t previous_count = count_active_addresses(gateway);
  std::int64_t& tenant_added_count = added_counts_by_tenant_[gateway.tenant()];
  if (const proto::Tenant* tenant = find_tenant(resources, gateway);
      tenant != nullptr && tenant->max_addresses() != 0) {
    const std::int64_t remaining_count =
        tenant->max_addresses() - count_tenant_usage(resources, tenant->name()).address_count -
        tenant_added_count;
    target_count =
        std::clamp<std::int64_t>(previous_count + remaining_count, previous_count, target_count);
  }
  cancel_automatic_drains(gateway, target_count);
  const std::size_t missing_count =
      std::min<std::size_t>(target_count - count_active_addresses(gateway),
                            kMaxAddressesPerGateway - gateway.addresses_size());
  if (MonotonicTime& retry_time =
          retry_times_.try_emplace(gateway.address_pool(), current_time).first->second;
      current_time >= retry_time) {
    // A Pending address would count toward the range without carrying a flow.
    const std::vector<std::uint32_t> addresses = select_pool_addresses(
        *resources.get_address_pools().find_by_name(gateway.address_pool()), missing_count,
        [&](Ipv4Address address) {
          const AddressReadiness readiness = rate_free_address(state.get_leases(), address);
          return readiness == AddressReadiness::Pending ||
                         added_addresses_.contains(address.get_value()) ||
                         resources.find_address_gateway(address.get_value()) != nullptr
                     ? AddressReadiness::Unavailable
                     : readiness;
        });
    retry_time = addresses.size() < missing_count ? current_time + kRetryInterval : current_time;
    add_gateway_addresses(gateway, addresses);
    added_addresses_.insert(addresses.begin(), addresses.end());
  }
  if (count_active_addresses(gateway) != previous_count) {
    tenant_added_count += count_active_addresses(gateway) - previous_count;
    changed_gateways_.push_back(std::move(gateway));
  }
}

bool AddressScaler::observe_surplus(const proto::Gateway& gateway, bool has_surplus,
                                    MonotonicTime current_time) {
  const GatewayId gateway_id(gateway.uid());
  if (!has_surplus) {
    surplus_start_times_.erase(gateway_id);
    return false;
  }
  const MonotonicTime start_time =
      surplus_start_times_.try_emplace(gateway_id, current_time).first->second;
  if (current_time - start_time <
      std::max<Duration>(kMinSurplusDuration,
                         gateway.reuse_delay_ms() * 1ms * kSurplusReuseDelayCount)) {
    return false;
  }
  surplus_start_times_.erase(gateway_id);
  return true;
}

void AddressScaler::stage_changes(WallTime wall_time) {
  added_addresses_.clear();
  added_counts_by_tenant_.clear();
  if (changed_gateways_.empty()) {
    return;
  }
  proto::LogRecord record;
  proto::ResourceChangeSet& change_set = *record.mutable_resource_changes();
  change_set.set_actor("controller");
  change_set.set_time_unix_ms(wall_time.unix_ms);
  for (proto::Gateway& gateway : std::exchange(changed_gateways_, {})) {
    gateway.set_generation(gateway.generation() + 1);
    *change_set.add_changes()->mutable_gateway() = std::move(gateway);
  }
  builder_.stage_record(std::move(record));
}

}  // namespace blocknat::controller
