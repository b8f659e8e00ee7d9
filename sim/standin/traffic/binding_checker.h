#pragma once

#include <boost/describe/enum.hpp>
#include <cstdint>
#include <vector>

#include "sim/standin/traffic/statistics.h"
#include "sim/standin/traffic/tuple_table.h"

namespace blocknat::sim {

enum class BindingState : std::uint8_t {
  Opening,
  /// The VM or the NAT has reset an answer to the SYN, which the VM will send again.
  Retrying,
  Established,
  /// The server has answered a DNS query.
  Answered,
  Closed
};
BOOST_DESCRIBE_ENUM(BindingState, Opening, Retrying, Established, Answered, Closed)

/// The flow that last used a (public address, port, protocol, server) tuple.
struct alignas(32) Binding {
  std::uint64_t key;
  std::uint32_t vm;
  std::uint32_t serial;
  /// When the VM sent the flow's latest packet or, once closed, the packet that closed it.
  Tick send_tick;
  /// One tick more than the reuse delay after the earliest end of the flow. 0 in a binding that
  /// was just inserted.
  Tick expiry_tick;
  union {
    /// TCP: the sequence number of the latest segment.
    std::uint32_t sequence;
    /// DNS: the earliest tick at which the server may have answered the latest query.
    Tick answer_tick;
    /// Other protocols: when the server received the first packet.
    Tick start_tick;
  };
  std::uint16_t private_port;
  BindingState state;
  /// A hash of what the NAT adds to the flow's timestamps.
  std::uint8_t timestamp_shift_hash;
};
static_assert(sizeof(Binding) == 32);

/// Returns the expected peak number of tuples that all servers together must remember.
double estimate_binding_count(const Plan& plan);

/// Checks P2 on the packets that servers receive: a public tuple serves one live flow at a time,
/// and a tuple or a block changes hands only after its reuse delay. A VM may reuse its own tuple
/// as soon as a TCP flow has closed, shortly after a DNS query was answered, and when it may evict
/// its own idle UDP or ICMP flow (docs/flows.md). The NAT may shift
/// a flow's sequence numbers and timestamps, by the same amount in every segment.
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
  void remove_expired(Tick current_tick) { bindings_.advance_sweep(current_tick); }

 private:
  /// A tenant group's gateway settings, in ticks.
  struct Timeouts {
    Tick reuse_delay;
    Tick opening_timeout;
    std::array<Tick, 4> idle_timeout_by_protocol;
    std::uint32_t block_size;
  };

  /// The VM that last opened a flow in a block, and the end of that flow's reuse delay.
  struct BlockUse {
    std::uint32_t vm;
    Tick release_tick;
  };

  const Timeouts& get_timeouts(std::uint32_t vm) const {
    return timeouts_by_group_[plan_.vms[vm].group_index];
  }
  Tick get_idle_timeout(const Binding& binding, Protocol protocol) const;
  Tick get_own_reuse_tick(const Binding& binding, Protocol protocol) const;
  std::size_t get_block_index(const Packet& packet) const;
  Tick get_earliest_end_tick(const Binding& binding) const {
    return binding.expiry_tick - get_timeouts(binding.vm).reuse_delay - 1;
  }
  void record_rejection(const Packet& packet);
  bool has_valid_endpoints(const Packet& packet) const;
  bool has_valid_tag(const Packet& packet, Tick current_tick) const;
  bool is_overtaken(const Binding& binding, const Binding& flow, const Packet& packet,
                    Tick current_tick) const;
  void check_takeover(const Binding& previous, const Packet& packet, Tick current_tick);
  bool check_segment_numbers(const Binding& binding, const Packet& segment, Tick current_tick);
  void check_block_use(const Packet& packet, Tick current_tick);
  void update_binding(Binding& binding, const Packet& packet) const;

  const Plan& plan_;
  Tick clock_tolerance_;
  /// By gateway: the earliest tick at which one of its blocks can be in probation.
  std::vector<Tick> probation_ticks_;
  TrafficStatistics& statistics_;
  std::vector<Timeouts> timeouts_by_group_;
  TupleTable<Binding> bindings_;
  /// The base-2 logarithm of the smallest block size.
  int block_shift_;
  LargeArray<BlockUse> block_uses_;
};

}  // namespace blocknat::sim
