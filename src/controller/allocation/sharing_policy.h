#pragma once

// How a gateway's blocks are divided among its VMs. The blocks that no floor reserves are shared.
// Heavy VMs get max-min fair shares of a budget of them, and the rest stays free for light VMs.
// See docs/ports.md and journal/decisions/sharing-policy.md.

#include <algorithm>
#include <boost/container/flat_map.hpp>
#include <cstdint>
#include <optional>

#include "controller/interface/control_plane.h"
#include "protocol/control.pb.h"

namespace blocknat::controller {

/// One holder's part of a pool. A holder is a VM, or a host for the blocks that no one VM owns.
struct Share {
  std::uint32_t floor_blocks = 0;
  std::uint32_t leased_blocks = 0;
  /// They count against the holder, so that a host in a crash loop cannot drain the pool.
  std::uint32_t revoked_blocks = 0;
  /// The excess blocks that a VM is assumed to need after a denial, or 0: see PoolIndex.
  std::uint32_t claimed_excess = 0;

  bool has_blocks() const { return leased_blocks != 0 || revoked_blocks != 0; }
  /// Returns the free blocks that the pool reserves for this floor.
  std::uint32_t get_reserved_blocks() const {
    return floor_blocks - std::min(floor_blocks, leased_blocks + revoked_blocks);
  }
  /// Returns the blocks above the floor.
  std::uint32_t get_excess_blocks() const {
    return leased_blocks + revoked_blocks + get_reserved_blocks() - floor_blocks;
  }
};

/// The number of holders with each nonzero count of excess blocks, held or claimed.
using ExcessHistogram = boost::container::flat_map<std::uint32_t, std::uint32_t>;

enum class PoolPressure { None, Recall, Exhausted };

/// Returns the highest limit on a holder's excess blocks that keeps their sum within the budget, or
/// nothing while the budget is not used up.
std::optional<std::uint32_t> compute_fair_excess(const PoolStatus& pool,
                                                 const ExcessHistogram& histogram);

/// Returns the excess blocks up to which a holder is light. It falls as the pool empties.
std::uint32_t compute_light_excess(const PoolStatus& pool);

/// The inputs of a decision about one holder.
struct SharingContext {
  PoolStatus pool;
  Share share;
  std::optional<std::uint32_t> fair_excess;
  /// A VM's active slices, each of which its demands and limits count like a block.
  std::uint32_t slice_count = 0;

  std::uint32_t count_leases() const { return share.leased_blocks + slice_count; }
  /// Accounts for one more block, while a grant is planned.
  void add_leased_block();
};

/// Returns whether the holder may get one more block that it requires.
bool can_grant_required_block(const SharingContext& context);
/// Returns whether the holder should get one more block toward `demand`.
bool should_grant_block(const SharingContext& context, const proto::BlockDemand& demand);
/// Returns the number of leases that the holder may keep, or nothing while the budget is not used
/// up.
std::optional<std::uint32_t> find_fair_limit(const SharingContext& context);
/// Returns the number of leases to which the holder must drain, if it has more.
std::optional<std::uint32_t> find_block_limit(const SharingContext& context);
/// The hosts of a gateway are updated when this value changes.
PoolPressure get_pool_pressure(const PoolStatus& pool);

}  // namespace blocknat::controller
