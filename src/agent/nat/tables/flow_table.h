#pragma once

#include <boost/container/static_vector.hpp>
#include <cstdint>

#include "agent/nat/tables/hash_index.h"
#include "agent/nat/types/status.h"
#include "packet/tcp_tracking.h"

namespace blocknat::nat {

/// A 5-tuple. An outbound key has the VM's index in place of its address (S5).
struct FlowKey {
  std::uint64_t addresses = 0;
  std::uint64_t ports_and_protocol = 0;

  bool operator==(const FlowKey&) const = default;
  IpProtocol get_protocol() const { return static_cast<IpProtocol>(ports_and_protocol >> 32); }
  Endpoint get_remote() const {
    return {Ipv4Address(static_cast<std::uint32_t>(addresses)),
            static_cast<std::uint16_t>(ports_and_protocol)};
  }
};

// Endpoints are passed by reference: a copy is one 8-byte load, which stalls when the address and
// the port have just been stored separately.
constexpr FlowKey make_inbound_key(IpProtocol protocol, const Endpoint& public_endpoint,
                                   const Endpoint& remote) {
  return {std::uint64_t{public_endpoint.address.get_value()} << 32 | remote.address.get_value(),
          static_cast<std::uint64_t>(protocol) << 32 | std::uint64_t{public_endpoint.port} << 16 |
              remote.port};
}

constexpr FlowKey make_outbound_key(IpProtocol protocol, VmIndex vm_index,
                                    std::uint16_t private_port, const Endpoint& remote) {
  return make_inbound_key(protocol, {Ipv4Address(vm_index), private_port}, remote);
}

/// Everything that translating a packet needs from its flow, in one cache line.
struct alignas(64) Flow {
  Ipv4Address remote_address;
  Ipv4Address public_address;
  std::uint16_t remote_port = 0;
  std::uint16_t public_port = 0;
  /// 0 in a free entry, which therefore matches no key.
  IpProtocol protocol{};
  FlowState state = FlowState::Free;
  std::uint16_t private_port = 0;
  LeaseId lease_id;
  std::uint32_t destination_index = 0;
  /// The low 32 bits of ExpiryClock::get_elapsed_ms.
  std::uint32_t last_activity_ms = 0;
  TcpPeerState vm_tcp{};
  TcpPeerState remote_tcp{};
  VmIndex vm_index = 0;
  std::uint16_t chunk_index = 0;
  /// A digest of the VM's initial sequence number, which identifies a duplicate SYN.
  std::uint16_t syn_digest = 0;
  bool is_offloaded = false;
  /// In state Closed, a bit per Direction in which a reset was seen.
  std::uint8_t reset_directions : 2 = 0;
  /// The VM's SYN had the window scale option.
  bool has_window_scale : 1 = false;

  bool is_in_use() const { return state != FlowState::Free; }
  bool is_live() const { return state != FlowState::Free && state != FlowState::Closed; }
  Endpoint get_remote() const { return {remote_address, remote_port}; }
  Endpoint get_public_endpoint() const { return {public_address, public_port}; }
  FlowKey get_key(Direction direction) const {
    return direction == Direction::Outbound
               ? make_outbound_key(protocol, vm_index, private_port, get_remote())
               : make_inbound_key(protocol, get_public_endpoint(), get_remote());
  }
  std::int64_t get_idle_ms(std::int64_t elapsed_ms) const {
    return static_cast<std::uint32_t>(elapsed_ms - last_activity_ms);
  }
};
static_assert(sizeof(Flow) == 64);

using FlowGroup = boost::container::static_vector<std::uint32_t, kStageWidth>;

/// Flows, indexed by their outbound and inbound keys, with a one-byte timer each.
class FlowTable {
 public:
  /// The longest timer. A flow with a later deadline is checked and scheduled again.
  static constexpr std::int64_t kMaxTimerTicks = 254;

  explicit FlowTable(std::uint64_t seed) : hasher_(seed) { timers_.append_page(); }

  Flow& operator[](std::uint32_t index) { return flows_[index]; }
  const Flow& operator[](std::uint32_t index) const { return flows_[index]; }

  std::uint64_t hash_key(const FlowKey& key) const {
    return hasher_(key.addresses, key.ports_and_protocol);
  }
  const HashIndex& get_index(Direction direction) const {
    return direction == Direction::Outbound ? outbound_index_ : inbound_index_;
  }

  /// Returns the index of the flow with `key`, or kNoIndex. `hash` is hash_key(key).
  [[gnu::always_inline]] std::uint32_t find_flow(Direction direction, const FlowKey& key,
                                                 std::uint64_t hash) const {
    return get_index(direction).find_index(
        hash, [&](std::uint32_t index) { return flows_[index].get_key(direction) == key; });
  }
  [[gnu::always_inline]] std::uint32_t find_flow(Direction direction, const FlowKey& key) const {
    return find_flow(direction, key, hash_key(key));
  }

  /// Adds a flow and returns its index. Inbound lookups find it only after flush_insertions,
  /// which gives prefetch_insertions time to complete.
  [[gnu::always_inline]] std::uint32_t insert_flow(const Flow& flow) {
    const std::uint32_t index = flows_.allocate_index();
    if (index + 1 == timers_.get_size()) [[unlikely]] {
      timers_.append_page();
    }
    flows_[index] = flow;
    index_flow<Direction::Outbound>(hash_key(flow.get_key(Direction::Outbound)), index);
    deferred_insertions_.emplace_back(hash_key(flow.get_key(Direction::Inbound)), index);
    return index;
  }

  bool has_deferred_insertions() const { return !deferred_insertions_.empty(); }
  void prefetch_insertions() const {
    for (const auto& [hash, index] : deferred_insertions_) {
      __builtin_prefetch(inbound_index_.locate_bucket(hash));
    }
  }
  void flush_insertions() {
    for (const auto& [hash, index] : deferred_insertions_) {
      index_flow<Direction::Inbound>(hash, index);
    }
    deferred_insertions_.clear();
  }

  void prefetch_address(std::uint32_t index) const { flows_.prefetch_address(index); }
  void prefetch_timer(std::uint32_t index) const { __builtin_prefetch(&timers_[index]); }
  /// Prefetches for one more insert_flow than at the last call.
  void prefetch_free_entry() {
    prefetch_timer(flows_.prefetch_free_record());
    __builtin_prefetch(deferred_insertions_.data());
  }
  void prefetch_buckets(const Flow& flow) const {
    __builtin_prefetch(outbound_index_.locate_bucket(hash_key(flow.get_key(Direction::Outbound))));
    __builtin_prefetch(inbound_index_.locate_bucket(hash_key(flow.get_key(Direction::Inbound))));
  }

  void erase_flow(std::uint32_t index);

  /// Replaces the flow's timer. `tick` is at most kMaxTimerTicks after the current one.
  void schedule_timer(std::uint32_t index, std::int64_t tick) {
    timers_[index] = encode_tick(tick);
  }

  /// Appends flows whose timer is `tick`, from `start_index` until `indexes` is full or a page of
  /// timers ends. Returns the index to continue from. The caller erases or reschedules each flow.
  std::uint32_t collect_due_flows(std::int64_t tick, std::uint32_t start_index,
                                  FlowGroup& indexes) const;

  std::uint32_t get_index_limit() const { return flows_.get_index_limit(); }
  /// Includes closed flows.
  std::uint32_t get_flow_count() const { return flows_.get_record_count(); }
  std::size_t get_memory_usage() const;

 private:
  static constexpr std::uint8_t kNoTimer = 0;
  static std::uint8_t encode_tick(std::int64_t tick) {
    return static_cast<std::uint8_t>(1 + static_cast<std::uint64_t>(tick) % (kMaxTimerTicks + 1));
  }

  template <Direction KeyDirection>
  [[gnu::always_inline]] void index_flow(std::uint64_t hash, std::uint32_t index) {
    (KeyDirection == Direction::Outbound ? outbound_index_ : inbound_index_)
        .insert_index(hash, index, flows_,
                      [this](const Flow& flow) { return hash_key(flow.get_key(KeyDirection)); });
  }

  KeyHasher hasher_;
  HashIndex outbound_index_;
  HashIndex inbound_index_{2 * kStageWidth};
  Slab<Flow, &Flow::destination_index> flows_;
  PagedArray<std::uint8_t> timers_;
  TableVector<std::pair<std::uint64_t, std::uint32_t>> deferred_insertions_;
};

}  // namespace blocknat::nat
