#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "agent/flow/forwarding.h"
#include "agent/nat/collision_detector.h"
#include "agent/nat/demand_planner.h"
#include "agent/nat/lease_table.h"
#include "agent/nat/maintenance_scheduler.h"
#include "agent/nat/pending_packet_queue.h"
#include "agent/nat/port_searcher.h"
#include "agent/nat/rule_pool.h"
#include "agent/nat/sweep.h"
#include "agent/nat/table_sizer.h"
#include "agent/nat/verified_flows.h"
#include "agent/nat/vm_limiter.h"
#include "base/token_bucket.h"
#include "packet/build.h"

namespace blocknat::nat {

struct PortHint;

/// One VM's share of a Translator: its tables, its ports and its waiting packets. It outlasts its
/// guest until the holds have ended.
class alignas(64) Vm final : public flow::FlowListener {
 public:
  /// Adopts `state` if that has a `vm_id`.
  Vm(HostServices& host, LeaseTable& leases, VmIndex index, flow::VmState& state);

  // Configuration (vm.cpp).
  void attach_guest(const VmConfig& config, const GatewayConfig& gateway);
  /// Ends the guest's flows.
  void detach_guest();
  /// Sends the guest a reset for the connections that detach_guest does not reach at once.
  void reset_remaining_connections();
  /// The VM's own limits lower those of `shared_config`.
  void set_gateway(const GatewayConfig& shared_config);
  void set_pool_status(const PoolStatus& status);
  void update_limits(const LimitUpdater& update);
  /// detach_guest ends a frozen mode.
  void set_mode(VmMode mode);
  /// Returns true if the VM has no guest and no record.
  bool is_finished() const;
  void destroy_tables();

  // For LeaseTable (vm.cpp).
  void add_range(const Lease& lease, flow::PortSpan ports);
  void remove_range(LeaseId lease_id) { ports_.remove_range(lease_id); }
  void handle_lease_change();
  void handle_withdrawal();
  bool can_release(const Lease& lease) const;
  /// Keeps every flow from the tuple in `key` (S11). Returns false if it cannot.
  bool add_foreign_tuple(LeaseId lease_id, const flow::Key& key);

  // Periodic work (vm_maintenance.cpp).
  void request_evaluation() { scheduler_.request_evaluation(); }
  /// Updates the VM's part of HostServices::live_flow_count.
  void update_live_count();
  /// Derives the VM's limit on live flows from that count.
  void update_flow_limit();
  /// Does a bounded slice of the work that is due. Returns its cost, as a number of swept buckets.
  std::uint32_t handle_timeout();
  MonotonicTime get_next_deadline() const {
    return is_frozen() ? kNoDeadline : scheduler_.get_next_deadline();
  }
  /// Returns true until a sweep has applied the last change of the declaration or the leases.
  bool awaits_requested_sweep() const {
    return !is_frozen() && scheduler_.awaits_requested_sweep();
  }

  // Source rules (vm_source_rules.cpp).
  void set_rule_pool_status(Ipv4Address rule_address, const PoolStatus& status);
  /// Adds the demand for unreserved addresses, and then that of each rule in use.
  void add_demands(std::vector<VmDemand>& demands) const;

  // Long holds (vm_long_holds.cpp).
  bool check_long_hold(const flow::Key& key) override;
  /// Writes the filter of each open range, if the host's long holds have changed.
  void publish_hold_filters();

  // Packets (vm_outbound.cpp, vm_mappings.cpp, vm_pending.cpp and vm_inbound.cpp).
  /// Returns true if the packet opened a flow.
  bool translate_outbound(Packet& packet, const ParsedPacket& parsed,
                          const PortHint* hint = nullptr);
  /// Sends the waiting packets that can open a flow now, and refuses the others.
  void flush_pending_packets();
  /// Marks and counts a tracked `packet` of `flow` as forwarded, unless it exceeds a
  /// bandwidth limit. `host` is the VM's: the parameter saves loading a second cache line.
  template <flow::Direction PacketDirection>
  [[gnu::always_inline]] bool admit_packet(HostServices& host, const flow::Flow& flow,
                                           Packet& packet) const {
    const std::uint32_t length = packet.length;
    if (exceeds_bandwidth(tables_.get_view(), PacketDirection, host.get_time_ns(), length))
        [[unlikely]] {
      packet.has_exceeded_bandwidth = PacketDirection == flow::Direction::Inbound;
      return false;
    }
    const flow::Context context{.view = &tables_.get_view()};
    flow::TrafficCounters& counters = get_state().traffic[0];
    flow::add_to_word(context, counters.packets[static_cast<int>(PacketDirection)], 1);
    flow::add_to_word(context, counters.bytes[static_cast<int>(PacketDirection)], length);
    if (get_state().has_flow_log) [[unlikely]] {
      host.sink.record_flow_counts({flow::make_count_key(config_.id.get_value(), flow),
                                    flow::make_counts(PacketDirection, 1, length)});
    }
    packet.should_forward = true;
    if constexpr (PacketDirection == flow::Direction::Outbound) {
      packet.lease_id = LeaseId(flow.lease_id);
      ++host.counters.outbound_packets;
      host.counters.outbound_bytes += length;
    } else {
      packet.vm_index = index_;
      packet.port_handle = port_handle_;
      ++host.counters.inbound_packets;
      host.counters.inbound_bytes += length;
    }
    return true;
  }
  void record_parse_failure(ParseStatus status);
  void reject_protocol(const Packet& packet, const ParsedPacket& parsed);
  /// Returns false if the VM has no record of the packet's tuple under its lease.
  bool translate_inbound(Packet& packet, const ParsedPacket& parsed);
  /// Notes the packet in `context`, for which track_packet has returned Held, as not delivered.
  void record_held_packet(flow::Context& context) const {
    verified_flows_.record_unsolicited_packet(context);
  }
  /// `quoted` is the packet that the ICMP error quotes. Returns false if that has no live flow.
  bool translate_inbound_error(Packet& packet, const ParsedPacket& parsed,
                               const ParsedPacket& quoted);

  // Queries (vm_status.cpp).
  VmId get_id() const { return config_.id; }
  GatewayId get_gateway_id() const { return config_.gateway_id; }
  VmIndex get_index() const { return index_; }
  std::uint64_t get_port_handle() const { return port_handle_; }
  /// False for an inherited VM until it is declared again.
  bool has_guest() const { return has_guest_; }
  bool has_declared_guest() const { return has_guest_ && config_.has_declared_guest; }
  /// Returns true if an earlier agent created its table.
  bool is_inherited() const { return is_inherited_; }
  const FlowTables& get_tables() const { return tables_; }
  /// For a frozen VM.
  FlowTables& get_tables() { return tables_; }
  VmMode get_mode() const { return mode_; }
  bool is_frozen() const { return mode_ >= VmMode::Frozen; }
  const PortPool& get_ports() const { return ports_; }
  VmStatus get_status() const;
  /// Adds the counters that the kernel shares.
  void add_counters(TranslatorCounters& counters) const;
  void add_destination_usage(std::vector<DestinationUsage>& usages) const;
  /// Returns false as soon as `visit` does.
  bool visit_flows(const std::function<bool(const FlowInfo&)>& visit) const;

  void handle_flow_event(FlowEvent event, const flow::Flow& flow) override;
  void handle_signal() override { request_evaluation(); }

 private:
  enum class Outcome : std::uint8_t { Handled, Opened, NeedsPort, NeedsSpace };
  struct OutboundFlows;

  flow::VmState& get_state() const { return tables_.get_state(); }
  void publish_attachment();
  void request_sweep();
  /// Returns true if the next guest can get an epoch that no flow has. Otherwise no flow opens.
  bool has_free_epoch() const;
  void update_eviction_flag();
  void release_swept_epochs(const SweepResult& result);
  Sweep::Settings get_sweep_settings() const;

  /// Returns how many open ports have another guest's long hold toward `destination`.
  std::uint32_t count_held_ports(const flow::Key& destination) const;
  /// Returns true if long holds have recently kept the VM from ports toward the packet's
  /// destination.
  bool is_held_destination(const ParsedPacket& parsed) const;

  void set_source_rules(const std::vector<SourceRule>& rules);
  /// Returns the pool of the rule that has the packet's destination, if any.
  const RulePool* find_rule_pool(const ParsedPacket& parsed) const;
  RulePool* find_rule_pool(const ParsedPacket& parsed);
  flow::OpenResult open_reserved_flow(flow::Context& context, RulePool& pool);
  /// Returns true after a change.
  bool select_reserved_ranges();
  /// Counts the packets that wait for a block of `pool`, or for an unreserved one if that is null.
  std::uint32_t count_port_requests(const RulePool* pool) const;
  void update_rule_demands();
  /// Returns true if the VM has more leases than it may keep in the pool of `address`.
  bool exceeds_block_limit(Ipv4Address address) const;
  bool is_any_pool_under_pressure() const;

  void advance_sweep();
  void evaluate_needs();
  /// See PortUsageSample::unavailable_count.
  std::uint32_t count_unavailable_ports() const {
    return sweep_result_.foreign_count + held_port_count_ + ports_.get_missing_port_count();
  }
  PortUsageSample count_port_usage();
  void update_demand();
  std::uint32_t get_block_limit() const;
  /// Returns get_block_limit(), or 0 while the VM is idle and its floor block is recalled.
  std::uint32_t get_open_limit() const;
  void release_idle_leases();
  void resize_table();
  void schedule_work();

  Outcome process_outbound(Packet& packet, const ParsedPacket& parsed,
                           const PortHint* hint = nullptr);
  /// Returns false if the packet needs a flow of its own, like one that has passed every check.
  bool handle_special_packet(Packet& packet, const ParsedPacket& parsed, flow::PacketCheck check);
  flow::OpenResult open_flow(flow::Context& context, const Packet& packet,
                             const ParsedPacket& parsed);
  flow::OpenResult search_all_ports(flow::Context& context, const ParsedPacket& parsed);
  flow::OpenResult open_mapped_flow(flow::Context& context, const ParsedPacket& parsed);
  flow::OpenResult open_verified_flow(flow::Context& context, const Packet& packet,
                                      const ParsedPacket& parsed);
  /// Notes that a flow has no prospect of a port. Returns true if that newly permits evictions.
  bool permit_eviction(IpProtocol protocol);
  void translate_outbound_error(Packet& packet, const ParsedPacket& parsed);
  void translate_outbound_fragment(const Packet& fragment);
  void finish_outbound(const flow::Context& context, Packet& packet);
  void send_error(const Packet& packet, IcmpErrorFields fields);
  void refuse_packet(std::span<const std::uint8_t> packet, const ParsedPacket& parsed,
                     RefusalReason reason);
  void queue_packet(const Packet& packet, const ParsedPacket& parsed, bool needs_space);
  /// Refuses the waiting packets that have no prospect. With `should_retry`, it tries each first.
  void process_pending_packets(bool should_retry);
  bool has_flow(const ParsedPacket& parsed) const;
  std::optional<RefusalReason> find_refusal_reason(const PendingPacket& pending) const;

  void finish_inbound(const flow::Flow& flow, Packet& packet);
  bool translate_verified_reply(flow::Context& context, Packet& packet, const ParsedPacket& parsed);
  /// Returns false if the server's other connection is certainly none that the VM still uses.
  bool avoid_collision(flow::Context& context);
  void record_stale_peer(flow::Context& context, const Packet& packet, const ParsedPacket& parsed);
  bool acquire_remote_error_token();
  FlowInfo describe_flow(const flow::Flow& flow) const;

  // A packet of a known flow needs only the first cache line, which ends inside the TableView.
  std::uint64_t port_handle_ = 0;
  VmIndex index_;
  bool is_inherited_;
  bool has_guest_ = false;
  /// An inherited table may have the flows of a guest until detach_guest.
  bool is_attached_ = is_inherited_;
  VmMode mode_ = VmMode::Normal;
  FlowTables tables_;
  HostServices& host_;
  VmConfig config_;
  LeaseTable& leases_;
  PortPool ports_;
  Sweep sweep_;
  DemandPlanner planner_;
  VerifiedFlows verified_flows_{host_, tables_, ports_};
  CollisionDetector collision_detector_{tables_};
  PortSearcher searcher_{host_, tables_, ports_};
  PendingPacketQueue pending_packets_{host_};
  TableSizer sizer_{host_, tables_};
  MaintenanceScheduler scheduler_{host_, tables_, ports_};
  GatewayConfig gateway_;
  PoolStatus pool_status_;
  VmDemand demand_;
  SweepResult sweep_result_;
  std::vector<RulePool> rule_pools_;

  /// The earliest time at which a spare block is released.
  MonotonicTime release_time_;
  /// The values of VmState's counters at the last sample.
  std::uint32_t demand_count_;
  std::uint32_t identification_count_;
  std::uint32_t sampled_identification_count_ = identification_count_;
  std::int32_t live_count_ = 0;
  std::uint32_t fragmented_count_ = 0;
  /// The time before this agent started for which the inherited records have no credit yet.
  Duration downtime_{};

  /// LongHoldTable::get_version at the last publish_hold_filters, or 0 if a filter may be outdated.
  std::uint64_t hold_filter_version_ = 0;
  /// Of the last new flow that met a long hold. Until the end time, the VM needs further ports for
  /// those that are held toward it. Holds toward destinations that it does not use cost it nothing.
  flow::Key held_destination_{};
  MonotonicTime held_destination_end_time_;
  std::uint32_t held_port_count_ = 0;

  /// A UDP or ICMP flow has had no prospect of a port since the last grant.
  bool is_out_of_ports_ = false;
  /// The same for a new mapping, since the last sweep.
  bool lacks_port_for_mapping_ = false;
  TokenBucket remote_error_limiter_;
  DropRecords drops_;
  flow::VmLimits& limits_ = host_.store.get_limits(index_);
};

/// Returns the key under which the flow code knows a TCP, UDP or ICMP echo packet.
constexpr flow::Key make_key(flow::Direction direction, const ParsedPacket& parsed) {
  const bool is_outbound = direction == flow::Direction::Outbound;
  const Endpoint local = is_outbound ? parsed.source : parsed.destination;
  const Endpoint remote = is_outbound ? parsed.destination : parsed.source;
  return {local.address.get_value(), remote.address.get_value(), local.port, remote.port,
          parsed.protocol};
}

}  // namespace blocknat::nat
