#include "state/resources/address_pools.h"

#include <algorithm>
#include <array>

#include "state/resources/tenant_usage.h"
#include "state/resources/vm_prefixes.h"

namespace blocknat {

std::vector<Ipv4Prefix> list_pool_prefixes(const proto::AddressPool& pool) {
  std::vector<Ipv4Prefix> prefixes;
  for (const proto::AddressPrefix& prefix : pool.prefixes()) {
    prefixes.push_back(from_proto(prefix));
  }
  std::ranges::sort(prefixes);
  return prefixes;
}

std::vector<Ipv4Prefix> list_pool_prefixes(const ResourceSet& resources) {
  std::vector<Ipv4Prefix> prefixes;
  for (const proto::AddressPool& pool : resources.get_address_pools()) {
    std::ranges::copy(list_pool_prefixes(pool), std::back_inserter(prefixes));
  }
  std::ranges::sort(prefixes);
  return prefixes;
}

AddressPoolUsage count_pool_usage(const ResourceSet& resources, const proto::AddressPool& pool) {
  AddressPoolUsage usage;
  for (const Ipv4Prefix prefix : list_pool_prefixes(pool)) {
    usage.address_count += prefix.count_addresses();
    for (std::uint32_t offset = 0; offset < prefix.count_addresses(); ++offset) {
      usage.free_count +=
          resources.find_address_gateway(prefix.address.get_value() + offset) == nullptr ? 1 : 0;
    }
  }
  return usage;
}

std::vector<std::uint32_t> select_pool_addresses(const proto::AddressPool& pool, std::size_t count,
                                                 const AddressRater& rate_address) {
  std::array<std::vector<std::uint32_t>, static_cast<int>(AddressReadiness::Unavailable)>
      candidates;
  std::vector<std::uint32_t>& selected = candidates.front();
  for (const Ipv4Prefix prefix : list_pool_prefixes(pool)) {
    for (std::uint32_t offset = 0; offset < prefix.count_addresses() && selected.size() < count;
         ++offset) {
      const std::uint32_t address = prefix.address.get_value() + offset;
      if (const AddressReadiness readiness = rate_address(Ipv4Address(address));
          readiness != AddressReadiness::Unavailable) {
        candidates.at(static_cast<int>(readiness)).push_back(address);
      }
    }
  }
  for (const std::vector<std::uint32_t>& addresses : std::span(candidates).subspan(1)) {
    selected.insert(selected.end(), addresses.begin(), addresses.end());
  }
  selected.resize(std::min(selected.size(), count));
  return selected;
}

void cancel_automatic_drains(proto::Gateway& gateway, std::uint32_t active_count) {
  auto& drains = *gateway.mutable_draining_addresses();
  for (auto drain = drains.begin();
       drain != drains.end() && count_active_addresses(gateway) < active_count;) {
    drain = drain->is_automatic() ? drains.erase(drain) : std::next(drain);
  }
}

void add_gateway_addresses(proto::Gateway& gateway, std::span<const std::uint32_t> addresses) {
  auto& all_addresses = *gateway.mutable_addresses();
  auto& grown_addresses = *gateway.mutable_grown_addresses();
  const auto is_absent = [&](std::uint32_t address) {
    return !std::ranges::binary_search(all_addresses, address);
  };
  grown_addresses.erase(std::remove_if(grown_addresses.begin(), grown_addresses.end(), is_absent),
                        grown_addresses.end());
  for (const std::uint32_t address : addresses) {
    if (is_absent(address)) {
      grown_addresses.Add(address);
      all_addresses.Add(address);
      std::sort(all_addresses.begin(), all_addresses.end());
    }
  }
}

}  // namespace blocknat
