#pragma once

#include <functional>

#include "base/prefix.h"
#include "state/resources/resource_set.h"

namespace blocknat {

/// Limits on all pools together. Borders report at most this many prefixes.
inline constexpr std::size_t kMaxPoolPrefixCount = 1024;
inline constexpr std::uint64_t kMaxPoolAddressCount = 1 << 20;

/// How soon a gateway could use an address. A lower value is better.
enum class AddressReadiness {
  Ready,
  /// Some of its ports carry only TCP at first.
  InProbation,
  /// Its previous gateway still has blocks.
  Pending,
  Unavailable
};
using AddressRater = std::function<AddressReadiness(Ipv4Address)>;

/// Returns the pool's prefixes, sorted.
std::vector<Ipv4Prefix> list_pool_prefixes(const proto::AddressPool& pool);
/// Returns the prefixes of all pools, sorted.
std::vector<Ipv4Prefix> list_pool_prefixes(const ResourceSet& resources);

struct AddressPoolUsage {
  std::uint64_t address_count = 0;
  std::uint64_t free_count = 0;
};
AddressPoolUsage count_pool_usage(const ResourceSet& resources, const proto::AddressPool& pool);

/// Returns up to `count` addresses of `pool` that are not Unavailable: the readiest, then the
/// lowest.
std::vector<std::uint32_t> select_pool_addresses(const proto::AddressPool& pool, std::size_t count,
                                                 const AddressRater& rate_address);

/// Cancels automatic drains until the gateway has `active_count` other addresses, or no such drain.
void cancel_automatic_drains(proto::Gateway& gateway, std::uint32_t active_count);
/// Adds those of `addresses` that the gateway lacks, and records their order in `grown_addresses`.
void add_gateway_addresses(proto::Gateway& gateway, std::span<const std::uint32_t> addresses);

}  // namespace blocknat
