#include "state/resources/address_pool_planner.h"

#include "state/resources/tenant_usage.h"

namespace blocknat::planning {
namespace {

/// The prefixes of `pools` do not overlap.
const proto::AddressPool* find_pool(const auto& pools, std::uint32_t address) {
  const auto next = pools.upper_bound({Ipv4Address(address), 32});
  return next != pools.begin() && std::prev(next)->first.contains(Ipv4Address(address))
             ? std::prev(next)->second
             : nullptr;
}

auto index_pools(const std::vector<const proto::AddressPool*>& pools) {
  std::multimap<Ipv4Prefix, const proto::AddressPool*> index;
  for (const proto::AddressPool* pool : pools) {
    for (const Ipv4Prefix prefix : list_pool_prefixes(*pool)) {
      index.emplace(prefix, pool);
    }
  }
  return index;
}

/// Any other shortage is left to the leader, so that an empty pool blocks no unrelated change.
bool requests_addresses(const proto::Gateway& gateway, const proto::Gateway* current) {
  return count_active_addresses(gateway) < gateway.min_address_count() &&
         (current == nullptr || current->min_address_count() < gateway.min_address_count());
}

std::size_t count_missing_addresses(const proto::Gateway& gateway) {
  return gateway.min_address_count() - count_active_addresses(gateway);
}

}  // namespace

PlanStatus AddressPoolPlanner::stage_changes(const proto::ApplyRequest& request,
                                             UidCounters& last_uids,
                                             const AddressRater& rate_address) {
  BLOCKNAT_RETURN_IF_ERROR(pools_.stage_declared(request.address_pools(), last_uids.gateway,
                                                 [](auto&&...) { return PlanStatus(); }));
  BLOCKNAT_RETURN_IF_ERROR(pools_.stage_deletions(request));
  if (has_pool_changes() || !borders_.get_writes().empty() || !hosts_.get_writes().empty()) {
    const PoolsByPrefix pools = index_pools(pools_.list_resources());
    BLOCKNAT_RETURN_IF_ERROR(check_prefixes(pools));
    BLOCKNAT_RETURN_IF_ERROR(check_underlays(pools, borders_));
    BLOCKNAT_RETURN_IF_ERROR(check_underlays(pools, hosts_));
    BLOCKNAT_RETURN_IF_ERROR(check_remaining_users(pools));
  }
  std::map<std::string, std::vector<proto::Gateway>> gateways_by_pool;
  for (const auto& [name, gateway] : gateways_.get_writes()) {
    if (!gateway.address_pool().empty() && pools_.find(gateway.address_pool()) == nullptr) {
      return reject_resource(
          ApplyError::INVALID, gateway,
          fmt::format("address_pool: {:?} is not declared", gateway.address_pool()));
    }
    if (requests_addresses(gateway, resources_.get_gateways().find_by_name(name))) {
      gateways_by_pool[gateway.address_pool()].push_back(gateway);
    }
  }
  for (auto& [pool_name, gateways] : gateways_by_pool) {
    BLOCKNAT_RETURN_IF_ERROR(
        allocate_addresses(*pools_.find(pool_name), std::move(gateways), rate_address));
  }
  return {};
}

void AddressPoolPlanner::append_changes(proto::ResourceChangeSet& change_set) {
  pools_.append_writes(change_set);
  pools_.append_deletions(change_set);
}

PlanStatus AddressPoolPlanner::check_prefixes(const PoolsByPrefix& pools) const {
  std::uint64_t address_count = 0;
  const PoolsByPrefix::value_type* previous = nullptr;
  for (const auto& entry : pools) {
    const auto& [prefix, pool] = entry;
    if (previous != nullptr && previous->first.contains(prefix.address)) {
      return reject_resource(
          ApplyError::CONFLICT, *pool,
          fmt::format("prefixes: {} overlaps {} of address_pool {:?}", to_string(prefix),
                      to_string(previous->first), previous->second->name()));
    }
    address_count += prefix.count_addresses();
    previous = &entry;
  }
  if (pools.size() > kMaxPoolPrefixCount || address_count > kMaxPoolAddressCount) {
    return reject_request(
        ApplyError::INVALID,
        fmt::format(
            "the address pools' {} prefixes and {} addresses exceed the limits of {} and {}",
            pools.size(), address_count, kMaxPoolPrefixCount, kMaxPoolAddressCount));
  }
  return {};
}

/// A border routes a pool's prefixes into the NAT.
PlanStatus AddressPoolPlanner::check_underlays(const PoolsByPrefix& pools,
                                               const auto& nodes) const {
  if (pools.empty()) {
    return {};
  }
  for (const auto* node : nodes.list_resources()) {
    if (const proto::AddressPool* pool = find_pool(pools, node->underlay_address())) {
      return reject_resource(
          ApplyError::CONFLICT, *node,
          fmt::format("underlay: {} is in address_pool {:?}",
                      to_string(Ipv4Address(node->underlay_address())), pool->name()));
    }
  }
  return {};
}

/// Borders would stop announcing an address that leaves the pools.
PlanStatus AddressPoolPlanner::check_remaining_users(const PoolsByPrefix& pools) const {
  if (!has_pool_changes()) {
    return {};
  }
  const PoolsByPrefix previous_pools =
      index_pools(TableOverlay<proto::AddressPool>(resources_).list_resources());
  for (const proto::Gateway* gateway : gateways_.list_resources()) {
    if (const auto deletion = pools_.get_deletions().find(gateway->address_pool());
        deletion != pools_.get_deletions().end()) {
      return reject_resource(
          ApplyError::CONFLICT, *deletion->second,
          fmt::format("cannot be deleted while gateway {:?} refers to it", gateway->name()));
    }
    for (const std::uint32_t address : gateway->addresses()) {
      if (const proto::AddressPool* pool = find_pool(previous_pools, address);
          pool != nullptr && find_pool(pools, address) == nullptr) {
        return reject_resource(ApplyError::CONFLICT, *pool,
                               fmt::format("prefixes: gateway {:?} still has {}; drain that first",
                                           gateway->name(), to_string(Ipv4Address(address))));
      }
    }
  }
  return {};
}

PlanStatus AddressPoolPlanner::allocate_addresses(const proto::AddressPool& pool,
                                                  std::vector<proto::Gateway> gateways,
                                                  const AddressRater& rate_address) {
  std::size_t missing_count = 0;
  for (proto::Gateway& gateway : gateways) {
    cancel_automatic_drains(gateway, gateway.min_address_count());
    missing_count += count_missing_addresses(gateway);
  }
  boost::unordered_flat_set<std::uint32_t> written_addresses;
  for (const auto& [name, gateway] : gateways_.get_writes()) {
    written_addresses.insert(gateway.addresses().begin(), gateway.addresses().end());
  }
  const std::vector<std::uint32_t> addresses =
      select_pool_addresses(pool, missing_count, [&](Ipv4Address address) {
        if (written_addresses.contains(address.get_value())) {
          return AddressReadiness::Unavailable;
        }
        if (const proto::Gateway* owner = resources_.find_address_gateway(address.get_value())) {
          return gateways_.is_modified(owner->name()) ? AddressReadiness::Pending
                                                      : AddressReadiness::Unavailable;
        }
        return rate_address ? rate_address(address) : AddressReadiness::Ready;
      });
  std::span<const std::uint32_t> remaining = addresses;
  for (proto::Gateway& gateway : gateways) {
    const std::size_t count = count_missing_addresses(gateway);
    if (count > remaining.size()) {
      return reject_resource(
          ApplyError::CONFLICT, gateway,
          fmt::format("address_count: it needs {} more, and address_pool {:?} has {} free", count,
                      pool.name(), remaining.size()));
    }
    add_gateway_addresses(gateway, remaining.first(count));
    remaining = remaining.subspan(count);
    if (const Status status = validate_resource(gateway); !status) {
      return reject_resource(ApplyError::CONFLICT, gateway, status.error().message);
    }
    gateways_.stage_write(std::move(gateway));
  }
  return {};
}

PlanStatus keep_pool_addresses(proto::Gateway& gateway, const proto::Gateway* current) {
  gateway.clear_grown_addresses();
  if (gateway.address_pool().empty()) {
    return {};
  }
  const std::vector<std::uint32_t> listed_addresses(gateway.addresses().begin(),
                                                    gateway.addresses().end());
  const std::size_t listed_count = listed_addresses.size();
  if (current != nullptr) {
    *gateway.mutable_addresses() = current->addresses();
    *gateway.mutable_grown_addresses() = current->grown_addresses();
    add_gateway_addresses(gateway, listed_addresses);
  }
  // The leader would drain an address that each repetition of the request adds again.
  const bool adds_address =
      gateway.addresses_size() > (current != nullptr ? current->addresses_size() : 0);
  if (adds_address && listed_count > gateway.max_address_count()) {
    return reject_resource(ApplyError::INVALID, gateway,
                           fmt::format("addresses: {} addresses exceed the address_count of {}",
                                       listed_count, gateway.max_address_count()));
  }
  if (const Status status = validate_resource(gateway); !status) {
    return reject_resource(ApplyError::CONFLICT, gateway, status.error().message);
  }
  return {};
}

}  // namespace blocknat::planning
