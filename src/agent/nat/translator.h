#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "agent/nat/host_services.h"
#include "agent/nat/lease_table.h"
#include "agent/nat/vm.h"
#include "agent/nat/vm_registry.h"

namespace blocknat::nat {

/// Translates packets from VMs, and returns the number of flows that they created. Batches of 16 or
/// more hide memory latency.
std::size_t translate_outbound(std::span<Packet> packets, MonotonicTime current_time);

/// Translates packets from borders. A packet is forwarded only if its lease ID and full 5-tuple
/// match a flow (S5).
void translate_inbound(std::span<Packet> packets, MonotonicTime current_time);

/// The NAT of one host. It maintains the VMs' tables in a TableStore, which kernel programs may use
/// at the same time, and translates the packets that those leave to it. It performs no I/O and is
/// single-threaded. `current_time` is CLOCK_MONOTONIC. Every configuration method is idempotent,
/// and takes full effect in the next handle_timeout, which it makes due.
class Translator {
 public:
  /// `store` and `sink` outlive the translator. If `store` has VMs, the caller declares its
  /// gateways, VMs and leases again, and then calls finish_recovery.
  Translator(const TranslatorOptions& options, TableStore& store, TranslatorSink& sink,
             MonotonicTime current_time);
  ~Translator() = default;
  Translator(const Translator&) = delete;
  Translator& operator=(const Translator&) = delete;

  /// Ends the inherited flows whose VM or lease was not declared again.
  void finish_recovery(MonotonicTime current_time);

  /// Adds or updates a gateway. No flow ends. `block_size` never changes.
  void set_gateway(const GatewayConfig& config, MonotonicTime current_time);
  /// Removes the gateway's VMs. Their leases are released when their holds have ended.
  void remove_gateway(GatewayId gateway_id, MonotonicTime current_time);
  /// `rule_address` is as in VmDemand.
  void set_pool_status(VmId vm_id, const PoolStatus& status, MonotonicTime current_time,
                       Ipv4Address rule_address = {});
  /// Calls `update` for each VM that has a guest.
  void update_limits(const LimitUpdater& update) {
    vms_.visit_all_vms([&](Vm& vm) {
      if (vm.has_guest()) {
        vm.update_limits(update);
      }
    });
  }
  /// While false, a connection that needs another block is refused at once. Initially true.
  void set_control_plane_reachable(bool is_reachable, MonotonicTime current_time);

  /// Adds a VM to a known gateway, or updates it. The flows of addresses that it has lost end.
  /// Fails if the store is full.
  Result<VmIndex> add_vm(const VmConfig& config, MonotonicTime current_time);
  /// Ends the VM's flows, with resets to both endpoints, and holds their tuples (S10). If the VM is
  /// added again, it counts as another guest with the same leases.
  void remove_vm(VmId vm_id, MonotonicTime current_time);
  /// Call it before remove_vm if the guest remains behind a port that is about to close. remove_vm
  /// alone resets only the guest's connections in the first part of a large table. This reads the
  /// rest, so a guest must not be able to cause it.
  void reset_remaining_connections(VmId vm_id);

  /// Adds a lease, or updates its `state`. Ignores a lease that is withdrawn, except with
  /// `reverses_withdrawal`, or that is released and not yet taken by take_released_leases; after
  /// that, the caller must never add it again (S6). Older leases that overlap the block are
  /// withdrawn.
  void add_lease(const LeaseConfig& config, MonotonicTime current_time);
  /// Ends the lease's flows, with resets to both endpoints. The lease is released when their holds
  /// have ended. For a withdrawn address, and for a lease that is being fenced.
  void withdraw_lease(LeaseId lease_id, MonotonicTime current_time);
  /// For a lease that no border is known to have. Does nothing unless its block is in a probation
  /// (S11) that this agent has started.
  void restart_probation(LeaseId lease_id, MonotonicTime current_time);
  /// Returns nothing if the lease has no probation, or if its time so far must not count.
  /// `is_routed` says that a border has the lease, and `expects_probes` that time counts only once
  /// an address probe has returned.
  std::optional<ProbationProgress> find_probation_progress(LeaseId lease_id, bool is_routed,
                                                           bool expects_probes) const {
    return leases_.find_probation_progress(lease_id, is_routed, expects_probes);
  }
  /// Continues a predecessor's probation, unless the lease has a new owner.
  void resume_probation(LeaseId lease_id, ProbationProgress progress) {
    leases_.resume_probation(lease_id, progress);
  }
  /// See LongHoldTable::import_holds. Call it before add_lease, or before add_vm in a recovery.
  void import_long_holds(std::span<const LongHold> holds, MonotonicTime start_time);
  /// While false, the log cannot take long holds, so they keep their blocks leased. Initially true.
  void set_long_holds_enabled(bool is_enabled) { host_.are_long_holds_enabled = is_enabled; }
  LongHoldTable& get_long_holds() { return host_.long_holds; }
  const LongHoldTable& get_long_holds() const { return host_.long_holds; }
  /// Gives the public tuple in `key` a long hold, for the current guest of the VM with `state`.
  void hold_stream(const flow::Key& key, const flow::VmState& state);
  /// Sends the server of the TCP `flow`, which need not be in a table, a reset.
  void reset_remote_endpoint(const flow::Flow& flow);
  /// These six are for moves (S13).
  Vm* find_vm(VmId vm_id) const { return vms_.find_vm(vm_id); }
  Vm* find_vm(VmIndex vm_index) const { return vms_.find_vm(vm_index); }
  const Lease* find_lease(LeaseId lease_id) const { return leases_.find_lease(lease_id); }
  LeaseTable& get_leases() { return leases_; }
  const LeaseTable& get_leases() const { return leases_; }
  const TranslatorOptions& get_options() const { return host_.options; }
  void advance_time(MonotonicTime current_time) { host_.advance_time(current_time); }
  /// Returns the latest time that a call has passed.
  MonotonicTime get_current_time() const { return host_.current_time; }
  /// Returns true until the flows of withdrawn leases have all ended.
  bool is_ending_flows() const;
  /// Returns the leases that were given up since the last call (S6).
  std::vector<ReleasedLease> take_released_leases() { return leases_.take_released_leases(); }
  /// Returns the demand of every VM, ordered by ID, and clears has_control_update.
  std::vector<VmDemand> take_demands();
  /// Returns true if a demand changed or a lease was released. Check it after handle_timeout, and
  /// tell the control plane without delay.
  bool has_control_update() const { return host_.has_control_update; }

  /// While false, no idle timeout, hold or probation advances. Initially true.
  void set_borders_reachable(bool is_reachable, MonotonicTime current_time);
  /// Likewise for one public address. Call it for every answered probe: from the first on, UDP and
  /// ICMP holds and probations advance only as far as the last answer.
  void set_address_reachable(Ipv4Address address, bool is_reachable, MonotonicTime current_time);
  /// Excludes `duration` from idle timeouts and holds. Call it first after a stall.
  void postpone_expiry(Duration duration) { host_.outages.record_stall(duration); }
  /// Excludes the last `duration`, in which inbound packets to `address` or to any address were
  /// lost, from UDP and ICMP holds and from probations.
  void record_inbound_loss(Duration duration, MonotonicTime current_time,
                           std::optional<Ipv4Address> address = {});
  /// Likewise, for the block of `endpoint` alone.
  void record_port_loss(Duration duration, MonotonicTime current_time, Endpoint endpoint);
  /// Notes an inbound packet that the caller will not deliver. If it is UDP or ICMP, its peer is
  /// still sending, so its tuple is not reused (S10).
  void record_discarded_packet(const Packet& packet, MonotonicTime current_time);

  /// Prefetches what each packet needs of this object.
  [[gnu::always_inline]] void prefetch_members() const {
    __builtin_prefetch(&host_);
    __builtin_prefetch(&host_.counters);
    __builtin_prefetch(&host_.outages);
    leases_.prefetch_members();
    vms_.prefetch_members();
  }

  /// Returns true while a first packet waits for a port or for a larger table.
  bool has_pending_packets() const { return host_.pending_cost != 0; }
  /// Returns true while the rest of a partly reassembled datagram may be in flight.
  bool has_recent_fragment(MonotonicTime current_time) const {
    return host_.outbound_fragments.has_recent_datagram(current_time) ||
           host_.inbound_fragments.has_recent_datagram(current_time);
  }
  /// Sends or refuses each of those packets now.
  void flush_pending_packets(MonotonicTime current_time);

  /// Attends to the VMs whose VmState::has_signal a kernel program has set. Call it after
  /// flow::signal_agent, and now and then in case that was lost.
  void poll_signals(MonotonicTime current_time);
  /// Passes an event from flow::report_flow_event in a kernel program to the sink.
  void report_flow_event(VmIndex vm_index, FlowEvent event, const flow::Flow& flow);
  /// Does a bounded slice of the work that is due. get_next_deadline says when to continue.
  void handle_timeout(MonotonicTime current_time);
  /// Constant time. Any non-const call can make it earlier.
  MonotonicTime get_next_deadline() const { return host_.next_deadline; }

  /// Linear in the number of VMs.
  TranslatorCounters get_counters() const;
  std::vector<VmStatus> list_vms() const;
  /// Includes the removed VMs that still have one.
  std::vector<const flow::VmState*> list_vm_states() const;
  /// `handler` is called before a VmState is freed, and may only read.
  void set_vm_destruction_handler(std::function<void()> handler) {
    vms_.set_destruction_handler(std::move(handler));
  }
  /// Includes draining and withdrawn leases that are not released yet.
  std::vector<LeaseConfig> list_leases() const { return leases_.list_leases(); }
  /// Returns the addresses of those leases.
  std::vector<Ipv4Address> list_public_addresses() const { return leases_.list_addresses(); }
  /// As of each table's last sweep.
  std::vector<PortUsage> list_port_usage() const;
  /// Estimated from a sample for a large table.
  std::vector<DestinationUsage> list_destination_usage(VmId vm_id) const;
  /// Calls `visit` for each live flow until it returns false. Linear in the size of the tables.
  void visit_flows(const std::function<bool(const FlowInfo&)>& visit) const;
  /// Likewise for one VM, which need not exist.
  void visit_vm_flows(VmId vm_id, const std::function<bool(const FlowInfo&)>& visit) const;
  /// Returns true if `packet`, a translated outbound packet, is the SYN or a DNS query of its
  /// tuple's current flow, and has had no answer.
  bool is_flow_unanswered(LeaseId lease_id, std::span<const std::uint8_t> packet,
                          MonotonicTime send_time) const;
  /// Returns the bytes of all tables.
  std::size_t get_memory_usage() const;

 private:
  friend std::size_t translate_outbound(std::span<Packet>, MonotonicTime);
  friend void translate_inbound(std::span<Packet>, MonotonicTime);

  void maintain_long_holds();
  void request_evaluations(MonotonicTime current_time);

  HostServices host_;
  LeaseTable leases_;
  VmRegistry vms_;
  std::map<GatewayId, GatewayConfig> gateways_;
  bool is_recovering_ = false;
};

}  // namespace blocknat::nat
