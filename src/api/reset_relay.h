#pragma once

#include <map>
#include <set>

#include "api/guest_moves.h"
#include "controller/interface/control_plane.h"
#include "io/event_loop.h"
#include "protocol/diagnostics.pb.h"

namespace blocknat::api {

/// Carries the resets of a moved guest's TCP connections from its previous agent, which may have
/// ended them after the guest had left, to its new one. Every controller follows the moves, and the
/// leader acts. A repeated reset is harmless.
class ResetRelay final : public controller::StateObserver {
 public:
  /// Registers the object as an observer of `control_plane`.
  ResetRelay(EventLoop& loop, controller::ControlPlane& control_plane);

  void handle_state_reloaded(const ClusterState& state) override;
  void handle_entry_revealed(const DecodedEntry& entry, const StateChanges& changes,
                             const ClusterState& state) override;

 private:
  struct Transfer {
    GuestMoves::Move move;
    /// The wait before the last attempt.
    Duration delay{};
  };

  void schedule_attempt(Transfer transfer);
  void start_attempts();
  void fetch_resets(const Transfer& transfer);
  void deliver_resets(const Transfer& transfer, proto::GuestResets resets);
  void finish_attempt(const Transfer& transfer, bool is_complete);
  /// `callback` gets an empty response after a failure.
  void query_agent(HostId host_id, const proto::DiagnosticsRequest& request,
                   std::function<void(proto::DiagnosticsResponse&)> callback);

  controller::ControlPlane& control_plane_;
  GuestMoves moves_;
  /// The gateways whose earlier VMs `moves_` has.
  std::set<std::uint32_t> indexed_gateway_uids_;
  /// By the time of the next attempt.
  std::multimap<MonotonicTime, Transfer> transfers_;
  std::size_t running_count_ = 0;
  Timer timer_;
};

}  // namespace blocknat::api
