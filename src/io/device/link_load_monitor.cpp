#include "io/device/link_load_monitor.h"

#include <linux/ethtool.h>
#include <linux/pkt_sched.h>
#include <linux/rtnetlink.h>

#include <set>

#include "io/clock.h"
#include "io/device/features.h"
#include "io/device/packet_filters.h"
#include "io/device/routing_request.h"
#include "io/device/underlay_links.h"

namespace blocknat {
namespace {

using congestion::UplinkLoad;
using congestion::UplinkLoads;

constexpr Duration kDiscoveryInterval = 10s;
/// The byte counters omit each frame's preamble, checksum and gap, and on a virtual device the
/// headers of its segments.
constexpr double kSaturatedUtilization = 0.92;
constexpr double kMaxQueueDelaySeconds = 0.002;
/// Single frames are also dropped in a short burst. On an idle link of a bond, those can be all of
/// its frames.
constexpr double kMaxDropRatio = 0.005;
constexpr double kMaxReceiveDropsPerSecond = 100;

bool is_stacked(const Link& link) {
  return link.kind == "bond" || link.kind == "team" || link.kind == "bridge" || link.kind == "vlan";
}

/// Returns false for a qdisc that may limit one class of traffic, such as the node's backups, while
/// the NAT's packets pass.
bool has_one_capacity(const QueueingDiscipline& discipline) {
  static const std::set<std::string_view> kKinds{
      "bfifo", "cake",  "clsact",     "codel", "fq",  "fq_codel", "fq_pie", "ingress",
      "mq",    "pfifo", "pfifo_fast", "pie",   "red", "sfq",      "tbf"};
  return kKinds.contains(discipline.kind);
}

rtnl_link_stats64 query_link_statistics(unsigned interface_index) {
  RoutingRequest request(RTM_GETSTATS, 0,
                         if_stats_msg{.ifindex = interface_index,
                                      .filter_mask = IFLA_STATS_FILTER_BIT(IFLA_STATS_LINK_64)});
  return read_value<rtnl_link_stats64>(
      request.execute() ? find_attribute<if_stats_msg>(request.get_message(), IFLA_STATS_LINK_64)
                        : nullptr);
}

/// Returns 0 for a counter that was reset.
double get_increase(std::uint64_t previous, std::uint64_t current) {
  return current > previous ? static_cast<double>(current - previous) : 0;
}

}  // namespace

UplinkLoads LinkLoadMonitor::query_loads(const std::vector<Ipv4Address>& addresses) {
  if (get_monotonic_time() >= next_discovery_time_) {
    next_discovery_time_ = get_monotonic_time() + kDiscoveryInterval;
    if (const Result<LinkTable> links = LinkTable::query()) {
      uplinks_.clear();
      for (const Ipv4Address address : addresses) {
        for (const unsigned index : list_underlay_links(address, *links)) {
          add_uplink(index, *links);
        }
      }
    }
  }
  const std::map<unsigned, Counters> previous_counters = std::exchange(counters_, query_counters());
  const MonotonicTime current_time = get_monotonic_time();
  const Duration interval = current_time - std::exchange(counter_time_, current_time);
  UplinkLoads totals;
  for (const auto& [index, uplink] : uplinks_) {
    const auto previous = previous_counters.find(index);
    if (previous == previous_counters.end()) {
      continue;
    }
    const UplinkLoads loads =
        compute_loads(uplink, previous->second, counters_[index], to_seconds(interval));
    for (std::size_t direction = 0; direction < totals.size(); ++direction) {
      UplinkLoad& total = totals[direction];
      total.bytes_per_second += uplink.is_lowest ? loads[direction].bytes_per_second : 0;
      total.packets_per_second += uplink.is_lowest ? loads[direction].packets_per_second : 0;
      total.queue_seconds = std::max(total.queue_seconds, loads[direction].queue_seconds);
      total.dropped_packets_per_second += loads[direction].dropped_packets_per_second;
      total.has_receive_drops |= loads[direction].has_receive_drops;
      total.is_saturated |=
          loads[direction].is_saturated ||
          (declared_kbit_per_second_ != 0 &&
           total.bytes_per_second >= kSaturatedUtilization * declared_kbit_per_second_ * 1000 / 8);
    }
  }
  return totals;
}

void LinkLoadMonitor::add_uplink(unsigned interface_index, const LinkTable& links) {
  const Link* link = links.find_by_index(interface_index);
  if (link == nullptr || uplinks_.contains(interface_index)) {
    return;
  }
  Uplink& uplink = uplinks_[interface_index];
  if (link->kind.empty()) {
    uplink.max_bytes_per_second = query_link_speed_mbit(link->name) * 1e6 / 8;
  }
  for (const auto& [index, other] : links.get_links()) {
    // A bridge's other ports lead to VMs and containers.
    const bool is_below = other.master_index == interface_index ||
                          (link->kind == "vlan" && index == link->parent_index);
    if (is_stacked(*link) && is_below && (other.kind.empty() || is_stacked(other))) {
      uplink.is_lowest = false;
      add_uplink(index, links);
    }
  }
}

std::map<unsigned, LinkLoadMonitor::Counters> LinkLoadMonitor::query_counters() const {
  std::map<unsigned, Counters> counters;
  const auto disciplines = list_queueing_disciplines().value_or(std::vector<QueueingDiscipline>());
  for (const auto& [index, uplink] : uplinks_) {
    const rtnl_link_stats64 link = query_link_statistics(index);
    counters[index] = {
        .sent_bytes = link.tx_bytes,
        .sent_packets = link.tx_packets,
        .received_bytes = link.rx_bytes,
        .received_packets = link.rx_packets,
        // rx_dropped also counts the frames of unknown protocols, which any neighbor can send.
        .receive_drop_count = link.rx_missed_errors + link.rx_fifo_errors};
  }
  std::set<unsigned> classful_indexes;
  for (const QueueingDiscipline& discipline : disciplines) {
    if (!has_one_capacity(discipline)) {
      classful_indexes.insert(discipline.interface_index);
    }
  }
  for (const QueueingDiscipline& discipline : disciplines) {
    // A root qdisc includes the statistics of its children.
    const auto entry = counters.find(discipline.interface_index);
    if (entry != counters.end() && discipline.parent == TC_H_ROOT &&
        !classful_indexes.contains(discipline.interface_index)) {
      entry->second.queue_drop_count = discipline.drop_count;
      entry->second.queue_throttle_count = discipline.overlimit_count;
      entry->second.backlog_bytes = discipline.backlog_bytes;
    }
  }
  return counters;
}

UplinkLoads LinkLoadMonitor::compute_loads(const Uplink& uplink, const Counters& previous,
                                           const Counters& current, double seconds) {
  const auto get_rate = [&](auto counter) {
    return get_increase(previous.*counter, current.*counter) / seconds;
  };
  UplinkLoads loads{
      UplinkLoad{get_rate(&Counters::sent_bytes), get_rate(&Counters::sent_packets),
                 get_rate(&Counters::queue_drop_count)},
      UplinkLoad{get_rate(&Counters::received_bytes), get_rate(&Counters::received_packets)}};
  auto& [outbound, inbound] = loads;
  // The backlog of a qdisc that only paces its flows is no congestion.
  if (get_rate(&Counters::queue_throttle_count) > 0 && outbound.bytes_per_second > 0) {
    outbound.queue_seconds = current.backlog_bytes / outbound.bytes_per_second;
  }
  outbound.is_saturated =
      outbound.dropped_packets_per_second > kMaxDropRatio * outbound.packets_per_second ||
      outbound.queue_seconds > kMaxQueueDelaySeconds;
  inbound.has_receive_drops =
      get_rate(&Counters::receive_drop_count) >
      std::max(kMaxDropRatio * inbound.packets_per_second, kMaxReceiveDropsPerSecond);
  for (UplinkLoad& load : loads) {
    load.is_saturated |=
        uplink.max_bytes_per_second != 0 &&
        load.bytes_per_second >= kSaturatedUtilization * uplink.max_bytes_per_second;
  }
  return loads;
}

}  // namespace blocknat
