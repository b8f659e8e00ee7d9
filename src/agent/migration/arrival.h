#pragma once

#include <optional>

#include "agent/migration/packet_queue.h"
#include "agent/migration/relay_retention.h"
#include "agent/migration/slice_receiver.h"
#include "agent/migration/source_leases.h"

namespace blocknat::migration {

/// The destination's side of one move. The VM is frozen until it has the source's sealed table. It
/// then translates under aliases of the source's leases, through the source, and needs no
/// controller for that. When the log has transferred the blocks, it changes to its own leases.
class Arrival {
 public:
  using State = proto::MigrationCheckpoint::Arrival;

  /// A source that does not answer this many heartbeats is silent, and new connections are refused.
  static constexpr std::uint32_t kMaxUnansweredCount = 15;
  static constexpr Duration kHeartbeatInterval = 200ms;

  /// Adds the aliases of `state` to the translator, which has the VM already.
  Arrival(Services& services, State state, MonotonicTime current_time);

  void update_move(const proto::HostMove& move, MonotonicTime current_time);
  /// The log no longer has the move. The flows that still need the source end.
  void end_move(MonotonicTime current_time);
  void handle_slice(proto::FlowSlice slice, MonotonicTime current_time);
  /// Sets the address of the guest that runs on this host, or 0.
  void set_local_guest(std::uint64_t address, MonotonicTime current_time);
  /// Returns true once after the copy has ended, complete or not. The table's flows then belong to
  /// the guest with State::guest_address.
  bool take_copy_end() { return std::exchange(has_copy_ended_, false); }
  bool has_copy_ended() const { return has_copy_ended_; }
  /// For a successor: repeats the part of the transfer that is not in the table.
  void resume_transfer();

  /// The VM must be in the mode that get_vm_mode returns.
  void handle_timeout(MonotonicTime current_time);
  MonotonicTime get_next_deadline() const;
  nat::VmMode get_vm_mode() const;
  bool has_request() const;
  void fill_report(proto::AgentReport& report) const;
  /// Lets the leader transfer the VM's own blocks without its shared ones, whose flows then end.
  void abandon_shared_blocks(std::string_view reason);

  /// Sends a packet that was translated under `alias` to the source.
  void send_to_source(LeaseId alias, std::span<const std::uint8_t> packet);
  /// Returns the lease that `alias` stands for now, or nothing if it is not an alias of this move.
  std::optional<LeaseId> resolve_alias(LeaseId alias) const;
  /// Returns whether `endpoint` is on a block that the borders may already send to this host.
  bool awaits_transfer_of(Endpoint endpoint) const;

  const State& get_state() const { return state_; }
  const proto::Host& get_peer() const { return state_.peer(); }
  bool is_declared() const { return is_declared_; }
  bool is_copying() const { return receiver_.has_value(); }
  bool is_source_silent() const { return unanswered_count_ > kMaxUnansweredCount; }
  /// Returns true while the table is incomplete or uses blocks that are yet to be transferred.
  bool is_in_transit() const { return !has_ended() && state_.phase() <= State::BORROWING; }
  bool has_ended() const { return retention_.get_deadline() != kNoDeadline; }
  bool check_expiry(MonotonicTime current_time) {
    return retention_.check_expiry(services_, current_time);
  }

 private:
  VmId get_vm_id() const { return VmId(state_.move_id()); }
  LeaseId get_alias(const proto::SealedLease& lease) const;
  /// A silent source may only be slow, so its flows are given up after half of `host_timeout`.
  bool is_source_lost() const;
  /// Returns whether the move is declared, or the owner of its flows runs on this host.
  bool is_due() const;
  bool has_applied_slice() const { return !receiver_ || receiver_->get_sequence() != 0; }
  /// Returns nothing if the leader has nothing to do.
  std::optional<proto::MoveReport::State> get_report_state() const;
  /// Updates `needs_shared_blocks_`.
  void search_shared_blocks(MonotonicTime current_time);
  void record_failure(std::string reason);

  void send_status();
  void handle_heartbeat(MonotonicTime current_time);
  void apply_next_slice(MonotonicTime current_time);
  void accept_final_slice(const nat::Vm& vm, proto::FlowSlice& slice, MonotonicTime current_time);
  void enter_phase(State::Phase phase);
  /// Gives up the source's flows, and asks the leader to end the move.
  void fail_move(std::string_view reason);
  void add_aliases(MonotonicTime current_time);
  void update_aliases(MonotonicTime current_time);
  void withdraw_aliases(MonotonicTime current_time);
  void find_transferred_leases();
  /// Returns true when the table uses the transferred leases.
  bool rebind_slice(MonotonicTime current_time);
  void finish_rebinding(MonotonicTime current_time);
  void repeat_first_packets(MonotonicTime current_time);

  Services& services_;
  State state_;
  std::string vm_name_;
  std::uint64_t source_vm_id_ = 0;
  SourceLeases source_leases_;
  /// Until then, a final slice waits for `source_leases_` to have its leases.
  std::optional<MonotonicTime> lease_deadline_;
  bool is_connected_ = false;
  bool is_declared_ = false;
  bool is_transferred_ = false;
  std::uint64_t local_guest_address_ = 0;
  bool has_copy_ended_ = false;
  bool has_heard_source_ = false;
  std::uint32_t unanswered_count_ = 0;
  MonotonicTime heartbeat_time_;
  MonotonicTime work_time_;
  RelayRetention retention_;

  std::optional<SliceReceiver> receiver_;
  /// Engaged from when this host requests the transfer. The borders get it first and reject the old
  /// leases, so packets wait for it briefly.
  std::optional<MonotonicTime> transfer_deadline_;
  bool awaits_transfer_ = false;
  /// See MoveReport.needs_shared_blocks.
  bool needs_shared_blocks_ = true;
  MonotonicTime search_time_;
  /// The recent SYNs and DNS queries that went through the source. A border that has the transfer
  /// drops those, so the unanswered ones are sent again.
  PacketQueue first_packets_;
  std::optional<TableRebinder> rebinder_;
  /// By alias. The lease ID is the alias itself, until the block is transferred.
  TableRebinder::Leases ranges_;
  /// Those of `ranges_` that are not transferred, by their first port.
  std::map<Endpoint, std::uint64_t> aliases_by_block_;
};

}  // namespace blocknat::migration
