// The methods of ControllerCore that record messages, store completions and API requests.

#include "controller/controller_core.h"
#include "controller/leader/host_requests.h"
#include "controller/log/hash_chain.h"
#include "protocol/statistics.h"
#include "state/member_addresses.h"

namespace blocknat::controller {
namespace {

constexpr std::size_t kMaxReleaseLength = 64;
constexpr Duration kMinStallDuration = 1s;
/// The time that a running border gets to report to a controller that has stalled.
constexpr Duration kBorderReconnectTimeout = 3s;

}  // namespace

void ControllerCore::advance_time(MonotonicTime current_time) {
  if (current_time - std::exchange(current_time_, current_time) >= kMinStallDuration) {
    stall_end_time_ = current_time;
  }
}

bool ControllerCore::is_border_silence_confirmed(const std::string& name) const {
  return current_time_ >= stall_end_time_ + kBorderReconnectTimeout &&
         peers_.is_majority_reachable(current_time_) &&
         !peers_.is_border_heard_by_peer(name, current_time_);
}

void ControllerCore::record_input(MonotonicTime current_time) {
  advance_time(current_time);
  has_new_input_ = true;
}

void ControllerCore::handle_agent_report(SessionId session_id, const std::string& host_name,
                                         const proto::AgentReport& report,
                                         MonotonicTime current_time) {
  record_input(current_time);
  ++agent_report_count_;
  if (outdated_nodes_.record_version("host", host_name, report.node_version(), current_time)) {
    return;
  }
  for (const proto::AgentQueryResult& result : report.query_results()) {
    queries_.handle_agent_result(result);
  }
  if (!agent_publisher_.handle_report(session_id, host_name, report, current_time)) {
    return;
  }
  history_.check_agent_revision(host_name, from_proto(report.applied_revision()));
  const proto::Host* host = agent_publisher_.find_host(session_id);
  if (host == nullptr) {
    return;
  }
  const HostId host_id(host->uid());
  if (report.process_nonce() == get_state().get_incarnation(host_id).process_nonce) {
    record_heartbeat(host_id, report);
  }
  if (auto request =
          extract_host_request(get_state(), agent_publisher_.get_views(), host_id, report)) {
    route_host_request(std::move(*request));
    agent_publisher_.defer_answer(session_id);
  }
}

void ControllerCore::record_heartbeat(HostId host_id, const proto::AgentReport& report) {
  proto::HostHeartbeat heartbeat;
  heartbeat.set_host_id(host_id.get_value());
  *heartbeat.mutable_applied_revision() = report.applied_revision();
  heartbeat.set_config_digest(report.config_digest());
  heartbeat.set_is_opening_interfaces(report.is_opening_interfaces());
  heartbeat.set_lease_digest(report.lease_digest());
  if (report.node_version().release().size() <= kMaxReleaseLength) {
    *heartbeat.mutable_node_version() = report.node_version();
  }
  if (report.statistics().size() <= kMaxStatisticsBytes) {
    heartbeat.set_statistics(report.statistics());
  }
  for (const proto::BlockDemand& demand : report.demands()) {
    if (heartbeat.contended_demands_size() < kMaxDemandsPerRequest &&
        agent_publisher_.get_views().record_demand(host_id, demand, current_time_)) {
      *heartbeat.add_contended_demands() = demand;
    }
  }
  const bool should_relay = hosts_.claim_relay(heartbeat, current_time_);
  hosts_.record_heartbeat(heartbeat, current_time_);
  if (!should_relay) {
    return;
  }
  for (Peer& peer : peers_.get_peers()) {
    *peer.outbox.add_host_heartbeats() = heartbeat;
  }
}

void ControllerCore::route_host_request(proto::HostRequest request) {
  if (leader_) {
    leader_->add_host_request(std::move(request), current_time_);
  } else {
    forwarder_.get_queue().add_request(std::move(request));
  }
}

void ControllerCore::log_address_mismatch(const std::string& border_name,
                                          const proto::BorderReport& report) {
  const proto::Border* border =
      log_.get_head_state().get_resources().get_borders().find_by_name(border_name);
  if (border != nullptr && report.underlay_address() != 0 &&
      report.underlay_address() != border->underlay_address() &&
      std::exchange(mismatched_boot_ids_[border_name], report.boot_id()) != report.boot_id()) {
    output_.log_event(fmt::format("border {} runs at {}, but is declared with the underlay {}",
                                  border_name, to_string(Ipv4Address(report.underlay_address())),
                                  to_string(Ipv4Address(border->underlay_address()))));
  }
}

bool ControllerCore::is_from_other_machine(const std::string& border_name,
                                           const proto::BorderReport& report) const {
  return report.underlay_address() != 0 && !report.caught_up() &&
         has_member_at_other_address(log_.get_head_state(), border_name,
                                     Ipv4Address(report.underlay_address()));
}

void ControllerCore::handle_border_report(SessionId session_id, const std::string& border_name,
                                          const proto::BorderReport& report,
                                          MonotonicTime current_time) {
  record_input(current_time);
  log_address_mismatch(border_name, report);
  if (outdated_nodes_.record_version("border", border_name, report.node_version(), current_time)) {
    // It gets no update, and it may forward without a permit, so fences must know of it.
    borders_.record_report(session_id, border_name, report, current_time);
    return;
  }
  // That process is not the member, which would otherwise be neither drained nor silent. It still
  // follows the log, to learn when the member has left.
  if (is_from_other_machine(border_name, report) &&
      !log_.get_committed_revision().is_before(from_proto(report.applied_revision()))) {
    border_publisher_.handle_report(session_id, report, current_time);
    return;
  }
  if (borders_.record_report(session_id, border_name, report, current_time) == nullptr) {
    return;
  }
  if (!report.requested_snapshot().empty() && report.boot_id() == store_status_.snapshot_boot_id) {
    start_border_snapshot_decoding(border_name, report.requested_snapshot());
  }
  hosts_.record_border_liveness(report.liveness(), current_time);
  history_.check_border_revision(border_name, from_proto(report.applied_revision()), is_leader());
  border_publisher_.handle_report(session_id, report, current_time);
}

void ControllerCore::start_border_snapshot_decoding(const std::string& border_name,
                                                    const std::string& snapshot) {
  if (border_snapshot_decoding_.is_pending()) {
    return;
  }
  border_snapshot_decoding_ = {
      *options_.task_runner, [border_name, snapshot] {
        return decode_border_snapshot(snapshot).map_error([&](const Error& error) {
          return Error{fmt::format("border {}: {}", border_name, error.message)};
        });
      }};
  collect_border_snapshot();
}

void ControllerCore::collect_border_snapshot() {
  std::optional<Result<store::RestoredLog>> log = border_snapshot_decoding_.take_result();
  if (log && *log) {
    border_snapshot_ = std::make_shared<const store::RestoredLog>(std::move(**log));
  } else if (log) {
    output_.log_event("cannot recover the state of " + log->error().message);
  }
}

void ControllerCore::handle_peer_message(const std::string& peer_name, proto::PeerMessage message,
                                         MonotonicTime current_time) {
  record_input(current_time);
  Peer* peer = peers_.find_peer(peer_name);
  if (peer == nullptr) {
    return;
  }
  outdated_nodes_.record_version("controller", peer_name, message.status().node_version(),
                                 current_time);
  PeerDirectory::record_status(*peer, message.status(), current_time);
  peer->acknowledged_sequence = message.acknowledged_sequence();
  peer->needs_flush |= message.needs_acknowledgement();
  peers_.start_grace_period(message.status().grace_period_ms() * 1ms, current_time);
  if (message.status().has_history_loss()) {
    history_.add_evidence({.epoch = message.status().history_loss_epoch(),
                           .description = message.status().history_loss().evidence()});
  }
  append_pushed_entries(message);
  for (const proto::HostHeartbeat& heartbeat : message.host_heartbeats()) {
    hosts_.record_heartbeat(heartbeat, current_time);
    for (const proto::BlockDemand& demand : heartbeat.contended_demands()) {
      agent_publisher_.get_views().record_demand(HostId(heartbeat.host_id()), demand, current_time);
    }
  }
  for (proto::CommandResult& result : *message.mutable_command_results()) {
    commands_.handle_result(std::move(result));
  }
  for (const proto::CommandTicket& ticket : message.issued_tickets()) {
    if (commands_.is_awaited(ticket.command_id(), current_time)) {
      *peer->outbox.add_confirmed_tickets() = ticket;
      peer->needs_flush = true;
    }
  }
  queries_.handle_peer_message(message);
  if (!leader_) {
    return;
  }
  for (proto::HostRequest& request : *message.mutable_host_requests()) {
    // The relayed heartbeat may have been lost, and a host must not be granted blocks as silent.
    const HostId host_id(request.host_id());
    if (request.report().process_nonce() == get_state().get_incarnation(host_id).process_nonce) {
      hosts_.record_request(host_id, current_time);
    }
    leader_->add_host_request(std::move(request), current_time_);
  }
  for (const proto::Command& command : message.commands()) {
    if (command.leader_term() != leader_->get_term()) {
      continue;
    }
    if (auto ticket = leader_->get_commands().add_command(peer_name, command, current_time)) {
      *peer->outbox.add_issued_tickets() = std::move(*ticket);
      peer->needs_flush = true;
    }
  }
  for (const proto::CommandTicket& ticket : message.confirmed_tickets()) {
    leader_->get_commands().confirm_ticket(ticket);
  }
}

void ControllerCore::append_pushed_entries(proto::PeerMessage& message) {
  for (std::string& bytes : *message.mutable_entries()) {
    // A leader that was paused may push an entry that a cold start has since discarded.
    Result<DecodedEntry> entry = decode_entry(bytes);
    if (entry && loader_.is_loaded() && entry->revision.epoch == loader_.get_epoch() &&
        entry->is_successor_of(log_.get_committed_revision())) {
      const Status status = log_.append_entry(std::move(bytes), std::move(*entry), current_time_);
      if (!status) {
        output_.log_event("cannot apply an entry from the leader: " + status.error().message);
      }
    }
  }
  if (leader_) {
    handle_writer_outcome(leader_->get_writer().check_replica());
  }
}

void ControllerCore::handle_session_closed(SessionId session_id, MonotonicTime current_time) {
  record_input(current_time);
  agent_publisher_.handle_session_closed(session_id);
  border_publisher_.handle_session_closed(session_id);
  borders_.handle_session_closed(session_id);
}

void ControllerCore::handle_peer_disconnected(const std::string& peer_name,
                                              MonotonicTime current_time) {
  record_input(current_time);
  if (Peer* peer = peers_.find_peer(peer_name)) {
    peer->message_time.reset();
    peers_.request_broadcast();
  }
}

void ControllerCore::handle_store_status(const store::StoreStatus& status,
                                         MonotonicTime current_time) {
  record_input(current_time);
  if (status.local_head != store_status_.local_head) {
    peers_.request_broadcast();
  }
  if (status.snapshot_boot_id != store_status_.snapshot_boot_id) {
    border_snapshot_.reset();
    border_snapshot_decoding_ = {};
  }
  store_status_ = status;
  loader_.handle_store_status(status);
}

void ControllerCore::handle_append_result(store::RequestId request_id, store::AppendOutcome outcome,
                                          MonotonicTime current_time) {
  record_input(current_time);
  if (leader_) {
    handle_writer_outcome(
        leader_->get_writer().handle_append_result(request_id, outcome, current_time));
  }
}

void ControllerCore::handle_read_result(store::RequestId request_id,
                                        std::optional<store::ReadResult> result,
                                        MonotonicTime current_time) {
  record_input(current_time);
  loader_.handle_read_result(request_id, std::move(result), current_time);
  apply_read_result();
}

void ControllerCore::apply_read_result() {
  if (const Status status = loader_.apply_read_result(current_time_); !status) {
    output_.log_event("cannot load the log: " + status.error().message);
  }
  has_new_input_ |= loader_.has_read_result() && !loader_.is_decoding_checkpoint();
  history_.handle_log_read();
  if (leader_ && leader_->get_epoch() != loader_.get_epoch()) {
    // A late completion of its append must not add an entry that the new epoch lacks.
    step_down("the store epoch changed");
  } else if (leader_) {
    handle_writer_outcome(leader_->get_writer().check_replica());
  }
}

void ControllerCore::handle_fence_result(std::uint64_t fence_id, bool is_success,
                                         MonotonicTime current_time) {
  record_input(current_time);
  if (is_leader()) {
    leader_->find_revoker()->get_barrier().handle_fence_result(fence_id, is_success, current_time);
  }
}

void ControllerCore::submit_apply(proto::ApplyRequest request, CommandCallback callback,
                                  AbandonmentCheck is_abandoned) {
  proto::Command command;
  *command.mutable_apply() = std::move(request);
  submit_command(std::move(command), std::move(callback), std::move(is_abandoned));
}

void ControllerCore::confirm_borders_down(std::vector<std::string> borders,
                                          CommandCallback callback, AbandonmentCheck is_abandoned) {
  proto::Command command;
  command.mutable_confirm_down()->mutable_borders()->Add(borders.begin(), borders.end());
  submit_command(std::move(command), std::move(callback), std::move(is_abandoned));
}

void ControllerCore::confirm_zone_down(std::string zone, CommandCallback callback,
                                       AbandonmentCheck is_abandoned) {
  proto::Command command;
  command.mutable_confirm_down()->set_zone(std::move(zone));
  submit_command(std::move(command), std::move(callback), std::move(is_abandoned));
}

void ControllerCore::submit_command(proto::Command command, CommandCallback callback,
                                    AbandonmentCheck is_abandoned) {
  command.set_command_id(random_());
  commands_.add_command(std::move(command), std::move(callback), std::move(is_abandoned),
                        current_time_);
  has_new_input_ = true;
  output_.handle_deadline_change();
}

void ControllerCore::await_current_state(ReadCallback callback) {
  for (Peer& peer : peers_.get_peers()) {
    peer.outbox.set_needs_acknowledgement(true);
  }
  peers_.request_broadcast();
  reads_.add_read(message_sequence_ + 1, std::move(callback), current_time_);
  has_new_input_ = true;
  output_.handle_deadline_change();
}

bool ControllerCore::prepare_override(bool is_current, ClusterState* backup) {
  peers_.request_broadcast();
  has_new_input_ = true;
  output_.handle_deadline_change();
  return override_.prepare_override(is_current, backup, random_, current_time_);
}

void ControllerCore::query_agent(HostId host_id, std::string request, QueryCallback callback) {
  proto::RelayedQuery query;
  query.set_host_id(host_id.get_value());
  query.mutable_query()->set_query_id(random_());
  query.mutable_query()->set_request(std::move(request));
  queries_.add_query(std::move(query), std::move(callback), current_time_);
  has_new_input_ = true;
  output_.handle_deadline_change();
}

}  // namespace blocknat::controller
