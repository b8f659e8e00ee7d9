#include "api/reset_relay.h"

#include "io/clock.h"

namespace blocknat::api {
namespace {

/// The delay doubles, so the attempts end after 7 minutes.
constexpr Duration kFirstDelay = 50ms;
constexpr Duration kMaxDelay = 4min;
/// Each start of attempts reads the cluster's status.
constexpr Duration kMinStartInterval = 50ms;
constexpr std::size_t kMaxTransferCount = 65536;
constexpr std::size_t kMaxRunningCount = 64;

}  // namespace

ResetRelay::ResetRelay(EventLoop& loop, controller::ControlPlane& control_plane)
    : control_plane_(control_plane), timer_(loop, [this] { start_attempts(); }) {
  control_plane.add_state_observer(*this);
}

void ResetRelay::handle_state_reloaded(const ClusterState& /*state*/) {
  moves_ = {};
  indexed_gateway_uids_.clear();
  transfers_.clear();  // After a restore, an attachment ID may name another VM.
}

void ResetRelay::handle_entry_revealed(const DecodedEntry& /*entry*/, const StateChanges& changes,
                                       const ClusterState& state) {
  const ResourceSet& resources = state.get_resources();
  for (const auto& [previous, current] : changes.vms) {
    if (!current && !previous->guest_id().empty() &&
        indexed_gateway_uids_.insert(previous->gateway_uid()).second) {
      for (const proto::Vm* vm :
           resources.list_vms(resources.get_gateway_vm_uids(previous->gateway_uid()))) {
        moves_.add_earlier_vm(*vm);
      }
    }
    if (const auto move = current ? moves_.record_vm(previous.get(), *current, get_monotonic_time())
                                  : moves_.record_deletion(*previous, get_monotonic_time())) {
      schedule_attempt({*move});
    }
  }
}

void ResetRelay::schedule_attempt(Transfer transfer) {
  transfer.delay = std::max(2 * transfer.delay, kFirstDelay);
  if (transfer.delay > kMaxDelay || transfers_.size() >= kMaxTransferCount) {
    return;
  }
  const MonotonicTime start_time = get_monotonic_time() + transfer.delay;
  if (const auto entry = transfers_.emplace(start_time, transfer); entry == transfers_.begin()) {
    timer_.set_deadline(start_time);
  }
}

void ResetRelay::start_attempts() {
  const controller::ClusterStatus status = control_plane_.get_cluster_status();
  const MonotonicTime current_time = get_monotonic_time();
  while (!transfers_.empty() && transfers_.begin()->first <= current_time &&
         running_count_ < kMaxRunningCount) {
    const Transfer transfer = transfers_.extract(transfers_.begin()).mapped();
    if (status.is_ready && status.leader == status.name &&
        control_plane_.get_host_status(transfer.move.source.host_id).is_connected &&
        control_plane_.get_host_status(transfer.move.destination.host_id).is_connected) {
      ++running_count_;
      fetch_resets(transfer);
    } else {
      schedule_attempt(transfer);
    }
  }
  if (!transfers_.empty()) {
    timer_.set_deadline(std::max(transfers_.begin()->first, current_time + kMinStartInterval));
  }
}

void ResetRelay::fetch_resets(const Transfer& transfer) {
  proto::DiagnosticsRequest request;
  request.set_departed_vm_id(transfer.move.source.vm_id.get_value());
  query_agent(transfer.move.source.host_id, request,
              [this, transfer](proto::DiagnosticsResponse& response) {
                if (response.departed_resets().resets().empty()) {
                  finish_attempt(transfer, response.has_departed_resets());
                } else {
                  deliver_resets(transfer, std::move(*response.mutable_departed_resets()));
                }
              });
}

void ResetRelay::deliver_resets(const Transfer& transfer, proto::GuestResets resets) {
  proto::DiagnosticsRequest request;
  request.set_moved_vm_id(transfer.move.destination.vm_id.get_value());
  *request.mutable_moved_resets() = std::move(resets);
  query_agent(transfer.move.destination.host_id, request,
              [this, transfer](const proto::DiagnosticsResponse& response) {
                finish_attempt(transfer, response.has_accepted_resets());
              });
}

void ResetRelay::finish_attempt(const Transfer& transfer, bool is_complete) {
  --running_count_;
  if (!is_complete) {
    schedule_attempt(transfer);
  }
}

void ResetRelay::query_agent(HostId host_id, const proto::DiagnosticsRequest& request,
                             std::function<void(proto::DiagnosticsResponse&)> callback) {
  control_plane_.query_agent(
      host_id, request.SerializeAsString(),
      [callback = std::move(callback)](const Result<std::string>& encoded_response) {
        proto::DiagnosticsResponse response;
        if (encoded_response && !response.ParseFromString(*encoded_response)) {
          response.Clear();
        }
        callback(response);
      });
}

}  // namespace blocknat::api
