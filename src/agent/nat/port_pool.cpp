#include "agent/nat/port_pool.h"

#include <algorithm>
#include <atomic>
#include <tuple>

#include "agent/flow/hold_filter.h"

namespace blocknat::nat {
namespace {

bool is_slice(const OwnedRange& range) {
  return range.ports.count < range.lease->config.port_count;
}

/// A controller plans slices only for a floor of at most half a block.
bool is_obsolete_slice(const OwnedRange& range, std::uint32_t floor_port_count) {
  return is_slice(range) && 2 * floor_port_count > range.lease->config.port_count;
}

/// Ranges without probation serve every protocol. A slice cannot be released alone, and an obsolete
/// one should drain. A range with UDP or ICMP records, or with more records, is further from being
/// idle.
auto get_preference(const OwnedRange* range, std::uint32_t floor_port_count,
                    Ipv4Address primary_address) {
  return std::tuple(range->lease->is_in_probation(), is_obsolete_slice(*range, floor_port_count),
                    range->ports.count, range->lease->config.address != primary_address,
                    !range->is_open, !range->has_datagram_record, ~range->record_count,
                    range->lease->config.id);
}

/// Returns how many leases give a VM `floor_port_count` ports, if it opens `ranges` in this order
/// and further leases are whole blocks. Returns 0 if `ranges` is empty.
std::uint32_t count_floor_leases(std::span<OwnedRange* const> ranges,
                                 std::uint32_t floor_port_count) {
  std::uint32_t lease_count = 0;
  std::uint32_t block_size = 0;
  std::uint32_t remaining_count = floor_port_count;
  for (const OwnedRange* range : ranges) {
    if (remaining_count != 0) {
      ++lease_count;
      block_size = range->lease->config.port_count;
      // Whole blocks replace an obsolete slice, which must stay open until they can.
      if (!is_obsolete_slice(*range, floor_port_count)) {
        remaining_count -= std::min<std::uint32_t>(remaining_count, range->ports.count);
      }
    }
  }
  return block_size == 0 ? 0 : lease_count + (remaining_count + block_size - 1) / block_size;
}

/// The primary address has the first ready ranges and the last ones in probation. New leases come
/// last among their kind, so that the positions of the others stay the same.
auto get_position(const OwnedRange* range, Ipv4Address primary_address) {
  const Lease& lease = *range->lease;
  return std::tuple(lease.is_in_probation(),
                    (lease.config.address == primary_address) == lease.is_in_probation(),
                    lease.config.id);
}

flow::PrimaryRanges count_primary_ranges(std::span<OwnedRange* const> open_ranges,
                                         Ipv4Address primary_address) {
  flow::PrimaryRanges counts{};
  for (const OwnedRange* range : open_ranges) {
    if (range->lease->config.address == primary_address) {
      ++(range->lease->is_in_probation() ? counts.trailing_count : counts.leading_count);
    }
  }
  return std::cmp_less(counts.leading_count + counts.trailing_count, open_ranges.size())
             ? counts
             : flow::PrimaryRanges{};
}

flow::PortRange to_port_range(const OwnedRange& range) {
  return {range.lease->config.id.get_value(), range.lease->config.address.get_value(), range.ports};
}

void write_range(flow::PortRange& entry, const flow::PortRange& value) {
  if (entry.lease_id != value.lease_id) {
    flow::store_shared(entry.lease_id, 0);
    flow::store_shared(entry.address, value.address);
    flow::store_shared(entry.ports, value.ports);
    flow::store_hold_filter(entry.hold_filter, flow::kFullHoldFilter);
    flow::store_shared(entry.lease_id, value.lease_id);
  }
}

}  // namespace

PortPool::PortPool(const FlowTables& tables) : tables_(tables) {
  const flow::VmState& state = tables.get_state();
  const std::span buckets = tables.get_current_buckets();
  for (;
       open_count_ < buckets.size() && open_count_ << state.block_size_log2 < state.tcp_port_count;
       ++open_count_) {
    inherited_leases_[buckets[open_count_].range.lease_id] =
        open_count_ << state.block_size_log2 < state.datagram_port_count;
  }
  if (open_count_ != 0) {
    const bool is_last =
        state.primary_ranges.leading_count == 0 && state.primary_ranges.trailing_count != 0;
    primary_address_ = Ipv4Address(buckets[is_last ? open_count_ - 1 : 0].range.address);
  }
}

OwnedRange& PortPool::add_range(const Lease& lease, flow::PortSpan ports) {
  const std::uint64_t lease_id = lease.config.id.get_value();
  OwnedRange& range = ranges_[lease_id] = {.lease = &lease, .ports = ports};
  range.is_open = range.was_open = inherited_leases_.contains(lease_id);
  range.is_reserved = std::ranges::count(reserved_addresses_, lease.config.address) != 0;
  flow::VmState& state = tables_.get_state();
  if (state.min_range_size == 0 || ports.count < state.min_range_size) {
    state.min_range_size = ports.count;
  }
  invalidate_selection();
  return range;
}

void PortPool::remove_range(LeaseId lease_id) {
  ranges_.erase(lease_id.get_value());
  invalidate_selection();
}

std::vector<LeaseId> PortPool::list_lease_ids() const {
  std::vector<LeaseId> lease_ids;
  for (const auto& [lease_id, range] : ranges_) {
    lease_ids.emplace_back(lease_id);
  }
  std::ranges::sort(lease_ids);
  return lease_ids;
}

void PortPool::set_source_rules(std::span<const SourceRule> rules) {
  std::vector<Ipv4Address> addresses;
  for (const SourceRule& rule : rules) {
    addresses.insert(addresses.end(), rule.addresses.begin(), rule.addresses.end());
  }
  if (addresses == reserved_addresses_) {
    return;
  }
  reserved_addresses_ = std::move(addresses);
  for (auto& [lease_id, range] : ranges_) {
    range.is_reserved = std::ranges::count(reserved_addresses_, range.lease->config.address) != 0;
  }
  invalidate_selection();
}

bool PortPool::has_closed_range() const {
  return has_reserved_addresses()
             ? std::ranges::any_of(ranges_, [](const auto& entry) { return !entry.second.is_open; })
             : ranges_.size() > open_count_;
}

void PortPool::detect_ended_probations() {
  const auto ready_count = std::ranges::count_if(ranges_, [](const auto& entry) {
    return !entry.second.is_reserved && entry.second.lease->is_active() &&
           !entry.second.lease->is_in_probation();
  });
  is_selection_current_ &= std::cmp_equal(ready_count, active_count_ - probation_count_);
}

bool PortPool::select_ranges(std::uint32_t block_count) {
  block_count = std::min<std::uint32_t>(block_count, tables_.get_current_buckets().size());
  if (is_selection_current_ && std::min(block_count, active_count_) == open_count_) {
    return false;
  }
  std::vector<OwnedRange*> ranges;
  probation_count_ = missing_port_count_ = 0;
  for (auto& [lease_id, range] : ranges_) {
    if (range.is_reserved) {
      continue;
    }
    if (range.lease->is_active()) {
      ranges.push_back(&range);
      missing_port_count_ += range.lease->config.port_count - range.ports.count;
      probation_count_ += range.lease->is_in_probation();
    } else {
      range.is_open = false;
    }
  }
  active_count_ = static_cast<std::uint32_t>(ranges.size());
  open_count_ = std::min(block_count, active_count_);
  std::ranges::sort(ranges, {}, [&](const OwnedRange* range) {
    return get_preference(range, floor_port_count_, primary_address_);
  });
  floor_lease_count_ = count_floor_leases(ranges, floor_port_count_);
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    ranges[index]->set_open(index < open_count_);
  }
  ranges.resize(open_count_);
  if (!ranges.empty() && std::ranges::none_of(ranges, [&](const OwnedRange* range) {
        return range->lease->config.address == primary_address_;
      })) {
    primary_address_ = ranges.front()->lease->config.address;
  }
  std::ranges::sort(ranges, {},
                    [&](const OwnedRange* range) { return get_position(range, primary_address_); });
  publish_ranges(ranges);
  inherited_leases_ = {};
  is_selection_current_ = true;
  return true;
}

/// At no moment does a count cover a range that its protocols may not use.
void PortPool::publish_ranges(std::span<OwnedRange* const> open_ranges) {
  flow::VmState& state = tables_.get_state();
  const auto to_port_count = [&](std::size_t range_count) {
    return static_cast<std::uint32_t>(range_count) << state.block_size_log2;
  };
  const std::uint32_t datagram_port_count = to_port_count(std::ranges::count_if(
      open_ranges, [](const OwnedRange* range) { return !range->lease->is_in_probation(); }));
  flow::store_shared(state.datagram_port_count,
                     std::min(state.datagram_port_count, datagram_port_count));
  flow::store_shared(state.primary_ranges, count_primary_ranges(open_ranges, primary_address_));
  const std::span buckets = tables_.get_current_buckets();
  std::size_t index = 0;
  for (; index < open_ranges.size(); ++index) {
    write_range(buckets[index].range, to_port_range(*open_ranges[index]));
  }
  const std::size_t old_count = state.tcp_port_count >> state.block_size_log2;
  for (; index < std::min(old_count, buckets.size()); ++index) {
    write_range(buckets[index].range, {});
  }
  flow::store_shared(state.tcp_port_count, to_port_count(open_ranges.size()));
  flow::store_shared(state.datagram_port_count, datagram_port_count);
  std::atomic_thread_fence(std::memory_order_seq_cst);
}

std::optional<Ipv4Address> PortPool::find_public_address() const {
  if (open_count_ != 0) {
    return Ipv4Address(tables_.get_current_buckets().front().range.address);
  }
  return ranges_.empty() ? std::nullopt
                         : std::optional(ranges_.begin()->second.lease->config.address);
}

}  // namespace blocknat::nat
