#pragma once

#include <algorithm>
#include <cstdint>

#include "agent/nat/long_hold_table.h"
#include "agent/nat/outage_clock.h"
#include "agent/nat/packet.h"
#include "agent/nat/table_store.h"
#include "base/random.h"
#include "packet/fragments.h"

namespace blocknat::nat {

/// Between the slices of a long task. It is nonzero so that the caller handles packets first.
inline constexpr Duration kSliceInterval = 20us;

/// What the VMs of one Translator share.
struct HostServices {
  HostServices(const TranslatorOptions& host_options, TableStore& host_store,
               TranslatorSink& host_sink, MonotonicTime start_time)
      : current_time(start_time),
        options(host_options),
        store(host_store),
        sink(host_sink),
        random(host_options.seed),
        outages(start_time) {}

  void advance_time(MonotonicTime time) {
    if (time > current_time) {
      current_time = time;
      outages.advance_to(time);
    }
  }
  void request_timeout(MonotonicTime deadline) {
    next_deadline = std::min(next_deadline, deadline);
  }
  std::uint64_t get_time_ns() const {
    return static_cast<std::uint64_t>(current_time.time_since_epoch().count());
  }
  /// Returns what one VM may have of `limit`: 8 times what then remains for its neighbors.
  std::int64_t compute_share(std::int64_t limit, std::int64_t used_by_others) const {
    const std::int64_t remaining = std::max<std::int64_t>(limit - used_by_others, 0);
    return attached_vm_count > 1 ? (remaining * 8 + 8) / 9 : remaining;
  }
  /// Returns at least `live_flow_count`. Far below `max_flows` it is constant, so that one VM's new
  /// flows do not change the limits of all others.
  std::int64_t get_assumed_flow_count() const {
    constexpr std::uint32_t kMinLargeLimit = 1 << 20;
    return std::max<std::int64_t>(live_flow_count,
                                  options.max_flows < kMinLargeLimit ? 0 : options.max_flows / 16);
  }
  void count_drop(DropReason reason) { ++counters.drops[reason]; }
  /// Parses `packet`, removes its padding, and counts a failure.
  [[gnu::always_inline]] ParseStatus parse_packet(Packet& packet, ParsedPacket& parsed) {
    const ParseStatus status = blocknat::parse_packet(packet.get_bytes(), parsed);
    packet.length = std::min<std::uint32_t>(packet.length, parsed.total_length);
    if (status != ParseStatus::Ok) [[unlikely]] {
      ++counters.parse_failures[status];
    }
    return status;
  }
  /// Adds a fragment to `reassembler`. Returns the datagram if it is now complete, or no bytes.
  std::vector<std::uint8_t> reassemble_datagram(Reassembler& reassembler, std::uint64_t scope,
                                                const Packet& fragment);
  void discard_expired_fragments();

  MonotonicTime current_time;
  const TranslatorOptions options;
  TableStore& store;
  TranslatorSink& sink;
  Random random;
  /// Without the share of the VMs that still have a table.
  TranslatorCounters counters;
  OutageClock outages;
  LongHoldTable long_holds;
  Duration sweep_phase = random.draw_duration(0s, 60s);
  MonotonicTime next_deadline = kNoDeadline;
  bool has_control_update = false;
  bool is_control_plane_reachable = true;
  bool are_long_holds_enabled = true;
  /// Totals of all VMs, as of each one's last evaluation.
  std::uint32_t pending_cost = 0;
  std::int64_t live_flow_count = 0;
  std::int64_t bucket_count = 0;
  std::uint32_t attached_vm_count = 0;
  /// get_assumed_flow_count() or `attached_vm_count` has changed since every VM's flow limit was
  /// updated.
  bool are_flow_limits_stale = false;
  Reassembler outbound_fragments{4 << 20, 2s};
  Reassembler inbound_fragments{4 << 20, 2s, ChecksumPolicy::Require};
};

}  // namespace blocknat::nat
