#include "agent/nat/port_searcher.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace blocknat::nat {
namespace {

/// Searches of all ports take about a twentieth of a CPU at most, after a burst.
constexpr Duration kSearchIntervalPerPort = 1us;
/// A VM without a free port would otherwise spend that whole allowance on searches that fail.
constexpr Duration kFailedSearchIntervalPerPort = 20us;
constexpr Duration kSearchBurst = 100ms;
/// Added to the burst if a port is known to have no live flow. It covers a failed search, and the
/// searches that fill N ports, which probe about N * ln(N) of them.
constexpr Duration kFreePortBurstPerPort =
    kFailedSearchIntervalPerPort + 16 * kSearchIntervalPerPort;
/// Bound a count of live flows once that allowance is spent.
constexpr std::uint32_t kMaxUnbudgetedLiveCount = 32;
constexpr std::uint32_t kMaxUnbudgetedProbeCount = 2048;

/// Returns an upper bound of the VM's live flows to the packet's destination.
std::int32_t get_max_live_count(const flow::Context& context, const flow::VmState& state) {
  const flow::DestinationGroup* const group =
      state.max_destination_count != 0 ? flow::find_destination_group(context, state) : nullptr;
  return flow::load_shared(group != nullptr ? group->live_count : state.live_count);
}

}  // namespace

/// Retries toward a destination at the limit get half of the budget's burst, so that they leave the
/// rest to the destinations that share its counter.
bool PortSearcher::is_at_port_limit(const flow::Context& context, std::uint32_t limit) {
  const std::uint64_t hash =
      flow::compute_destination_hash(context.key, tables_.get_state().hash_seed).value;
  auto& hashes = limited_destination_hashes_;
  const auto entry = std::ranges::find(hashes, hash);
  const bool is_retry = entry != hashes.end();
  const bool has_budget = search_time_ <= host_.current_time + kSearchBurst / (is_retry ? 2 : 1);
  const bool is_limited = count_to_port_limit(context, limit, has_budget);
  if (is_retry && !is_limited) {
    *entry = 0;
  } else if (!is_retry && is_limited && has_budget) {
    std::shift_right(hashes.begin(), hashes.end(), 1);
    hashes.front() = hash;
  }
  return is_limited;
}

/// Counts the live flows to the packet's destination, until too few ports remain to reach the
/// limit. Without a budget for searches, it assumes the limit for a destination that has many
/// flows.
bool PortSearcher::count_to_port_limit(flow::Context context, std::uint32_t limit,
                                       bool has_budget) {
  std::uint32_t remaining_count = 0;
  for (const auto& [lease_id, range] : ports_.get_ranges()) {
    remaining_count += range.ports.count;
  }
  search_time_ = std::max(search_time_, host_.current_time);
  std::uint32_t live_count = 0;
  std::uint32_t probe_count = 0;
  for (const auto& [lease_id, range] : ports_.get_ranges()) {
    context.key.local_address = range.lease->config.address.get_value();
    for (std::uint16_t offset = 0; offset < range.ports.count; ++offset, ++probe_count) {
      if (live_count + remaining_count-- < limit) {
        return false;
      }
      if (has_budget) {
        search_time_ += kSearchIntervalPerPort;
      } else if (live_count == kMaxUnbudgetedLiveCount || probe_count == kMaxUnbudgetedProbeCount) {
        return true;
      }
      context.key.local_port = range.ports.first + offset;
      live_count += flow::find_flow<flow::Direction::Inbound>(context, tables_.get_state()) &&
                    flow::is_live(context.flow.control.state);
    }
  }
  return live_count >= limit;
}

flow::OpenResult PortSearcher::search_all_ports(flow::Context& context,
                                                std::uint32_t foreign_count) {
  flow::PortSearch search{.result = flow::OpenResult::NeedsPort};
  flow::start_search_stage(&context, &search,
                           static_cast<std::uint32_t>(flow::SearchStage::AllPorts));
  const std::uint32_t port_count = flow::get_port_count(tables_.get_state(), IpProtocol::Tcp) +
                                   flow::get_port_count(tables_.get_state(), IpProtocol::Udp);
  if (port_count > std::exchange(searched_port_count_, port_count)) {
    // The new ports are free.
    search_time_ = std::min(search_time_, host_.current_time);
  }
  if (search.port_count == 0) {
    return search.result;
  }
  const bool has_free_port =
      std::int64_t{get_max_live_count(context, tables_.get_state())} + foreign_count <
      search.port_count;
  if (search_time_ > host_.current_time + kSearchBurst +
                         (has_free_port ? search.port_count * kFreePortBurstPerPort : Duration{})) {
    return search.result;
  }
  search.sufficient_rating = flow::kUnusable + 1;
  // TCP reaches the oldest tuple by going in turn. Other flows fill the VM's older ranges, which a
  // search in turn would have to cross. With a fixed stride, the used ports would form long runs.
  const std::uint32_t stride_offset = (context.random_bits >> 16U) % (search.port_count / 64 + 1);
  std::uint64_t stride =
      context.key.protocol == IpProtocol::Tcp ? 1 : search.port_count * 0.618 + stride_offset;
  while (std::gcd(stride, search.port_count) != 1) {
    ++stride;
  }
  std::uint32_t count = 0;
  while (count < search.port_count &&
         flow::try_port(&context, &search,
                        (search.first_index + count * stride) % search.port_count) == 0) {
    ++count;
  }
  // A search that has found a port without room for its record is repeated in a larger table.
  const bool has_failed = search.result == flow::OpenResult::NeedsPort;
  search_time_ = std::max(search_time_, host_.current_time) +
                 count * (has_failed ? kFailedSearchIntervalPerPort : kSearchIntervalPerPort);
  return search.result;
}

}  // namespace blocknat::nat
