#include "controller/allocation/sharing_policy.h"

namespace blocknat::controller {
namespace {

// Thresholds on the free shared blocks, as divisors of all shared blocks.
/// Above this, a holder gets all the headroom that it requests.
constexpr std::uint32_t kLowUsageDivisor = 3;
/// Below this, holders release their spare blocks at once.
constexpr std::uint32_t kPressureDivisor = 5;
/// This part is outside the budget, so a lone VM reaches 6/7 of the shared blocks.
constexpr std::uint32_t kReserveDivisor = 7;
/// Below this, only required blocks are granted, and a revoked floor is not replaced.
constexpr std::uint32_t kHighUsageDivisor = 16;

/// The headroom of one holder in a pool above low usage, as a divisor of the shared blocks.
constexpr std::uint32_t kHeadroomDivisor = 64;
/// A holder is light, and may use the reserve, while its excess is below this part of the
/// free blocks.
constexpr std::uint32_t kLightDivisor = 16;
/// A holder below the fair share borrows up to this part of the reserve, which a recall restores.
constexpr std::uint32_t kReserveUseDivisor = 4;

std::uint32_t subtract_saturating(std::uint32_t minuend, std::uint32_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

std::uint32_t count_shared_blocks(const PoolStatus& pool) {
  return subtract_saturating(pool.total_blocks, pool.floor_blocks);
}

std::uint32_t count_free_shared_blocks(const PoolStatus& pool) {
  return subtract_saturating(pool.free_blocks, pool.reserved_blocks);
}

std::uint32_t count_reserve_blocks(const PoolStatus& pool) {
  return count_shared_blocks(pool) / kReserveDivisor;
}

bool has_free_fraction(const PoolStatus& pool, std::uint32_t divisor) {
  return count_free_shared_blocks(pool) > count_shared_blocks(pool) / divisor;
}

bool has_unclaimed_fraction(const PoolStatus& pool, std::uint32_t divisor) {
  return count_free_shared_blocks(pool) > pool.claimed_blocks + count_shared_blocks(pool) / divisor;
}

bool can_borrow_block(const SharingContext& context) {
  const std::uint32_t reserve_count = count_reserve_blocks(context.pool);
  const std::uint32_t used_reserve_count =
      subtract_saturating(reserve_count + 1, count_free_shared_blocks(context.pool));
  // Each borrowed block lowers the fair share by at most one, so none of them is recalled again.
  return used_reserve_count <= (reserve_count + kReserveUseDivisor - 1) / kReserveUseDivisor &&
         context.share.get_excess_blocks() + used_reserve_count < context.fair_excess.value_or(0);
}

bool can_grant_spare_block(const PoolStatus& pool, std::uint32_t spare_count) {
  return has_free_fraction(pool, kLowUsageDivisor) ||
         (has_free_fraction(pool, kHighUsageDivisor) &&
          spare_count <= count_shared_blocks(pool) / kHeadroomDivisor);
}

bool is_budget_used(const PoolStatus& pool) {
  return !has_unclaimed_fraction(pool, kReserveDivisor);
}

}  // namespace

void SharingContext::add_leased_block() {
  // A shared block of the VM's host may already count toward this floor.
  pool.reserved_blocks =
      subtract_saturating(pool.reserved_blocks, std::min(share.get_reserved_blocks(), 1U));
  ++share.leased_blocks;
  ++pool.leased_blocks;
  --pool.free_blocks;
}

std::optional<std::uint32_t> compute_fair_excess(const PoolStatus& pool,
                                                 const ExcessHistogram& histogram) {
  if (!is_budget_used(pool) || histogram.empty()) {
    return std::nullopt;
  }
  std::uint32_t budget = count_shared_blocks(pool) - count_reserve_blocks(pool);
  std::uint32_t remaining_count = 0;
  for (const auto& [excess_count, holder_count] : histogram) {
    remaining_count += holder_count;
  }
  for (const auto& [excess_count, holder_count] : histogram) {
    if (excess_count > budget / remaining_count) {
      return budget / remaining_count;
    }
    budget -= excess_count * holder_count;
    remaining_count -= holder_count;
  }
  return histogram.rbegin()->first;
}

std::uint32_t compute_light_excess(const PoolStatus& pool) {
  return (count_free_shared_blocks(pool) + kLightDivisor - 1) / kLightDivisor;
}

bool can_grant_required_block(const SharingContext& context) {
  const auto& [pool, share, fair_excess, slice_count] = context;
  if (pool.free_blocks == 0) {
    return false;
  }
  const bool can_replace_revoked_floor =
      share.leased_blocks < share.floor_blocks && has_free_fraction(pool, kHighUsageDivisor);
  return share.get_reserved_blocks() > 0 || can_replace_revoked_floor || !is_budget_used(pool) ||
         share.get_excess_blocks() < compute_light_excess(pool) || can_borrow_block(context);
}

bool should_grant_block(const SharingContext& context, const proto::BlockDemand& demand) {
  const std::uint32_t leased_count = context.count_leases();
  if (leased_count >= std::max(demand.desired_blocks(), demand.required_blocks()) ||
      !can_grant_required_block(context)) {
    return false;
  }
  const std::uint32_t required_count =
      std::max(demand.required_blocks(), context.share.floor_blocks);
  return leased_count < required_count ||
         can_grant_spare_block(context.pool, leased_count - required_count);
}

std::optional<std::uint32_t> find_fair_limit(const SharingContext& context) {
  const auto& [pool, share, fair_excess, slice_count] = context;
  if (!fair_excess) {
    return std::nullopt;
  }
  // A light holder keeps the block that it was just granted, unless a floor lacks one.
  const std::uint32_t light_excess =
      compute_light_excess(pool) + (pool.free_blocks >= pool.reserved_blocks);
  return share.floor_blocks + slice_count +
         subtract_saturating(std::max(*fair_excess, light_excess), share.revoked_blocks);
}

std::optional<std::uint32_t> find_block_limit(const SharingContext& context) {
  const std::optional<std::uint32_t> limit = find_fair_limit(context);
  return limit && context.count_leases() > *limit ? limit : std::nullopt;
}

PoolPressure get_pool_pressure(const PoolStatus& pool) {
  if (count_free_shared_blocks(pool) == 0) {
    return PoolPressure::Exhausted;
  }
  return has_unclaimed_fraction(pool, kPressureDivisor) && !pool.is_oversubscribed
             ? PoolPressure::None
             : PoolPressure::Recall;
}

}  // namespace blocknat::controller
