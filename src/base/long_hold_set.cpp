#include "base/long_hold_set.h"

#include <algorithm>
#include <array>
#include <tuple>

namespace blocknat {
namespace {

constexpr std::uint16_t kDnsPort = 53;
/// Holds that an agent gave one end time reach the log with slightly different ones.
constexpr Duration kMergeTolerance = 500ms;

/// What a merge discards of its holds.
struct Widening {
  /// A widening is used only if none of a lower rank can merge two holds.
  int rank = 0;
  bool discards_address = false;
  bool discards_port = false;
  /// Not the owner of the newest hold, which is still using the ports.
  bool discards_owner = false;
};

constexpr std::array<Widening, 6> kWidenings{{
    {.rank = 0},
    {.rank = 1, .discards_owner = true},
    {.rank = 2, .discards_address = true},
    {.rank = 2, .discards_port = true},
    {.rank = 3, .discards_address = true, .discards_port = true},
    {.rank = 4, .discards_address = true, .discards_port = true, .discards_owner = true},
}};

bool have_same_key(const LongHold& first, const LongHold& second) {
  return std::tie(first.remote, first.protocol, first.owner) ==
         std::tie(second.remote, second.protocol, second.owner);
}

/// Returns true if `outer` makes `inner` redundant on the ports that both have.
bool supersedes_hold(const LongHold& outer, const LongHold& inner) {
  return outer.end_time >= inner.end_time && (outer.owner == 0 || outer.owner == inner.owner) &&
         outer.includes_destination(inner.protocol, inner.remote);
}

LongHold widen_hold(LongHold hold, const Widening& widening, std::uint64_t newest_owner) {
  if (widening.discards_address) {
    hold.remote.address = {};
  }
  if (widening.discards_port && hold.remote.port != kDnsPort) {
    hold.remote.port = 0;
  }
  if (widening.discards_owner && hold.owner != newest_owner) {
    hold.owner = 0;
  }
  return hold;
}

/// Replaces the holds that `is_merged` accepts with `merged`, which gets their ports and end times.
void merge_holds(std::vector<LongHold>& holds, LongHold merged, const auto& is_merged) {
  std::erase_if(holds, [&](const LongHold& hold) {
    if (!is_merged(hold)) {
      return false;
    }
    merged.port_bits |= hold.port_bits;
    merged.end_time = std::max(merged.end_time, hold.end_time);
    return true;
  });
  holds.push_back(merged);
}

/// Merges the most holds that a widening of the lowest possible rank makes equal.
void merge_largest_class(std::vector<LongHold>& holds, std::uint64_t newest_owner) {
  Widening best_widening = kWidenings.back();
  LongHold best_hold;
  std::ptrdiff_t best_count = 0;
  for (const Widening& widening : kWidenings) {
    if (best_count > 1 && widening.rank > best_widening.rank) {
      break;
    }
    for (const LongHold& hold : holds) {
      const LongHold widened = widen_hold(hold, widening, newest_owner);
      const auto count = std::ranges::count_if(holds, [&](const LongHold& other) {
        return have_same_key(widened, widen_hold(other, widening, newest_owner));
      });
      if (count > best_count) {
        std::tie(best_widening, best_hold, best_count) = std::tie(widening, widened, count);
      }
    }
  }
  merge_holds(holds, best_hold, [&](const LongHold& hold) {
    return have_same_key(best_hold, widen_hold(hold, best_widening, newest_owner));
  });
}

}  // namespace

bool LongHold::includes_destination(std::uint8_t other_protocol, Endpoint other_remote) const {
  return protocol == other_protocol &&
         (remote.address == Ipv4Address() || remote.address == other_remote.address) &&
         (remote.port == other_remote.port || (remote.port == 0 && other_remote.port != kDnsPort));
}

std::vector<LongHold> LongHoldSet::add_hold(LongHold hold, std::size_t hold_limit) {
  hold.port_bits = find_uncovered_bits(hold);
  if (hold.port_bits == 0) {
    return {};
  }
  std::vector<LongHold>& holds = groups_[hold.group_endpoint];
  const std::size_t old_count = holds.size();
  for (LongHold& other : holds) {
    other.port_bits &= supersedes_hold(hold, other) ? ~hold.port_bits : UINT64_MAX;
  }
  std::erase_if(holds, [](const LongHold& other) { return other.port_bits == 0; });
  merge_holds(holds, hold, [&](const LongHold& other) {
    return have_same_key(hold, other) &&
           std::chrono::abs(hold.end_time - other.end_time) <= kMergeTolerance;
  });
  std::vector<LongHold> widened_holds;
  while (holds.size() > hold_limit) {
    merge_largest_class(holds, hold.owner);
    widened_holds.push_back(holds.back());
  }
  update_counts(hold.group_endpoint.address, old_count, holds.size());
  first_end_time_ = std::min(first_end_time_, hold.end_time);
  return widened_holds;
}

void LongHoldSet::restore_hold(const LongHold& hold) {
  std::vector<LongHold>& holds = groups_[hold.group_endpoint];
  if (holds.size() >= kMaxHoldsPerGroup) {
    add_hold(hold);
    return;
  }
  holds.push_back(hold);
  update_counts(hold.group_endpoint.address, 0, 1);
  first_end_time_ = std::min(first_end_time_, hold.end_time);
}

std::uint64_t LongHoldSet::find_uncovered_bits(const LongHold& hold) const {
  std::uint64_t port_bits = hold.port_bits;
  if (const auto group = groups_.find(hold.group_endpoint); group != groups_.end()) {
    for (const LongHold& other : group->second) {
      port_bits &= supersedes_hold(other, hold) ? ~other.port_bits : UINT64_MAX;
    }
  }
  return port_bits;
}

void LongHoldSet::remove_expired_holds(Duration time) {
  if (time < first_end_time_) {
    return;
  }
  first_end_time_ = Duration::max();
  for (auto group = groups_.begin(); group != groups_.end();) {
    std::vector<LongHold>& holds = group->second;
    if (const std::size_t count =
            std::erase_if(holds, [&](const LongHold& hold) { return hold.end_time <= time; })) {
      update_counts(group->first.address, count, 0);
    }
    for (const LongHold& hold : holds) {
      first_end_time_ = std::min(first_end_time_, hold.end_time);
    }
    group = holds.empty() ? groups_.erase(group) : std::next(group);
  }
}

std::vector<LongHold> LongHoldSet::take_group(Endpoint group_endpoint) {
  auto node = groups_.extract(group_endpoint);
  if (!node) {
    return {};
  }
  update_counts(group_endpoint.address, node.mapped().size(), 0);
  return std::move(node.mapped());
}

bool LongHoldSet::contains_any_port(Endpoint first_endpoint, std::uint32_t port_count) const {
  bool is_found = false;
  visit_holds(first_endpoint, port_count, [&](const LongHold& /*hold*/) { is_found = true; });
  return is_found;
}

std::vector<LongHold> LongHoldSet::list_holds() const {
  std::vector<LongHold> all_holds;
  all_holds.reserve(hold_count_);
  for (const auto& [group_endpoint, holds] : groups_) {
    all_holds.insert(all_holds.end(), holds.begin(), holds.end());
  }
  return all_holds;
}

std::size_t LongHoldSet::get_hold_count(Ipv4Address address) const {
  const auto entry = address_hold_counts_.find(address);
  return entry != address_hold_counts_.end() ? entry->second : 0;
}

void LongHoldSet::update_counts(Ipv4Address address, std::size_t old_count, std::size_t new_count) {
  hold_count_ = hold_count_ + new_count - old_count;
  std::size_t& count = address_hold_counts_[address];
  count = count + new_count - old_count;
  if (count == 0) {
    address_hold_counts_.erase(address);
  }
}

}  // namespace blocknat
