#pragma once

#include <cstdint>
#include <vector>

#include "sim/standin/traffic/binding_table.h"
#include "sim/standin/traffic/statistics.h"
#include "sim/standin/traffic/tagged_packet.h"

namespace blocknat::sim {

/// Returns the expected peak number of tuples that all servers together must remember.
double estimate_binding_count(const Plan& plan);

/// Checks P2 on the packets that servers receive: a public tuple serves one live flow at a time,
/// and a tuple or a block changes hands only after its reuse delay. The same per-tuple record is
/// the servers' TIME_WAIT state.
///
/// An interval runs from the time at which the old flow's VM sent a packet to the time at which a
/// server received the new flow's. A packet that arrives after its own flow's end and reuse delay
/// may have been overtaken by the tuple's next flow, so it takes over nothing. Queueing therefore
/// never causes a false violation.
class BindingChecker {
 public:
  /// `clock_tolerance` bounds the difference between any two processes' clocks.
  BindingChecker(const Plan& plan, std::size_t capacity, Tick clock_tolerance,
                 TrafficStatistics& statistics);

  void prefetch_binding(const Packet& packet) const;

  /// Checks an outbound packet. Returns true if a server should process it.
  bool check_packet(const Packet& packet, Tick current_tick);

  /// Forgets expired tuples, a share of the table per elapsed tick.
  void remove_expired(Tick current_tick);

 private:
  /// A tenant group's gateway settings, in ticks.
  struct Timeouts {
    Tick reuse_delay;
    Tick opening_timeout;
    std::array<Tick, 3> idle_timeout_by_protocol;
    std::uint32_t block_size;
  };

  /// The host that last opened a flow in a block, and the end of that flow's reuse delay.
  struct BlockUse {
    std::uint32_t host;
    Tick release_tick;
  };

  const Timeouts& get_timeouts(std::uint32_t vm) const {
    return timeouts_by_group_[plan_.vms[vm].group_index];
  }
  Tick get_idle_timeout(const Binding& binding, Protocol protocol) const;
  std::size_t get_block_index(const Packet& packet) const;
  bool has_valid_endpoints(const Packet& packet) const;
  bool has_valid_tag(const Packet& packet, Tick current_tick) const;
  void check_takeover(const Binding& previous, const Packet& packet, Tick current_tick);
  void check_block_use(const Packet& packet, Tick current_tick);
  void update_binding(Binding& binding, const Packet& packet) const;

  const Plan& plan_;
  Tick clock_tolerance_;
  TrafficStatistics& statistics_;
  std::vector<Timeouts> timeouts_by_group_;
  BindingTable bindings_;
  /// The base-2 logarithm of the smallest block size.
  int block_shift_;
  LargeArray<BlockUse> block_uses_;
  Tick sweep_tick_ = 0;
};

}  // namespace blocknat::sim
